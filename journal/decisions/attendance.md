# Attendance without a record per viewer and second

## The problem

400,000 viewers move between relays, keep standbys, reload and lose their relays. The time must survive all of that and the class's end, and cost the relays and the log almost nothing.

| Option | Log at 400,000 viewers (calculated) | Why not |
|---|---|---|
| Each client reports its played time every minute | 6,700 requests a second | The client's word, up to a minute lost on each close, and two devices add up |
| Relays list their viewers every 10 s | 40,000 entries of 30 bytes a second | Grows with the audience for the whole lesson |
| Cores count the sessions that relays announce | Small | Announcements come once a minute, include standbys and have no end. A core's state is lost with it, and has to be reconciled between three |
| Only joins and leaves | 61 bytes a join | A dead relay reports no leave, so its viewers attend for ever |
| **Joins and leaves, and one checkpoint per worker and class** | 61 bytes a join, then 28 bytes per worker, class and 10 s | Chosen |

The checkpoint says that all of a recorder's open visits lasted until then. It touches no student: an open visit names its recorder, and its end is looked up when the report is read.
Floor control keeps the union of a student's intervals, so devices, handoffs and failovers need no coordination. A recorder has one report in flight, with a sequence number, because a
repeated start after its end would open the visit again.

## Cases that needed a rule

- **A relay dies up to 10 s after its checkpoint.** Closing every gap under some length would also count real absences. Instead only a visit that was never ended is extended, to the same session's
  next visit, by at most a minute. If the relay was only cut off, its late report replaces the estimate.
- **A script ends the class and reads the report at once.** The relays' ends arrive a second later, so the report would be up to 10 s short. Open visits of a recorder that was alive count up to the
  end's stamp, and the gateway waits for that stamp.
- **A paused relay** reads its queued datagrams when it resumes, so a student who left during the pause looks heard just now. A recorder that has not run for 7 s dates such ends to the start of the pause.
- **A new relay has viewers before it has the class clock,** so changes keep local times until they are sent.
- **A flapping link** makes intervals without bound. Beyond 64, the shortest gap is closed and its length subtracted, which keeps the sum exact.
- **WHEP viewers** share one feed, which would have been listed as a student while they were not. The feed now joins as a moderator, and the gateway records their visits with the same code.
- **Old logs.** Giving a row to anyone who raises a hand would make a replica that replays a version 1 log differ from one that restores a version 1 snapshot. Only the new requests create rows.

## Reading

One read of 30,000 rows would stop all groups of a replica for about 10 ms, and one of 200,000 for 70 ms (extrapolated from 0.35 ms per 1,000). So reads are pages of 1,000 in order of arrival, and the gateway sorts.

Every student is now a member of the class's state, so snapshots grew: 37 ms for 30,000 at first, and 22 ms after the students were no longer sorted (measured). The rest is CBOR's reflection. At the
limit of 200,000 that is about 150 ms (extrapolated), close to the election timeout; a part per 10,000 students would remove it.

## Retention

The state machine has no clock, and a leader's timer starts again with each election, so "30 days" would have to come from gateways' wall clocks. One wrong clock would then delete every report. A limit in
bytes needs no clock, bounds the replicas' memory, and keeps a small academy's reports for years. An admin can delete one earlier.

## The CSV

`encoding/csv` quotes, but a quoted `=1+1` is still a formula, so it gets an apostrophe. A name such as `a;=1+1` is one cell with commas, and two in a spreadsheet that splits at semicolons, so the apostrophe
also follows separators inside the text. Excel's `sep=` line was not used, because other readers take it for a row. The page chooses the separator from the browser's language instead.

LibreOffice Calc 7.4 imported a file with eleven such names, with formula evaluation on, in each of six combinations of written and assumed separators. It found no formula, and one in a control file. Arabic,
Cyrillic, Chinese and Devanagari names were intact. With "detect special numbers", the names `TRUE` and `March 3` still became a boolean and a date; they were left alone, since a rule for month names would
also hit real names. Excel was not available.

## Accuracy

Simulated with the failure scenarios, as the report minus the planned presence of each student. The rest is the handshake before the first visit.

| Scenario | Students | Median | Range |
|---|---|---|---|
| `random-node-faults`, eight seeds | 96 | -0.15 to -0.23 s | -1.1 to 0 s |
| `relay-loss`, `rolling-restart`, `floor-faults`, `node-faults` | 165 | -0.20 to -0.27 s | -1.5 to 0 s, except one student at -15.9 s |

In a later run of `node-faults` the same happened with -43.6 s, and was traced: the student moved to a core 0.7 s before all of floor control went down for a minute, and that core and the next were
killed before it returned. Neither visit was ever reported. Only the client knows of them, and the report does not take a client's word.
