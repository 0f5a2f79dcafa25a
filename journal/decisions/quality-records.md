# Quality records for each student and minute

## The problem

A student's network was cut for 15 s. The page said so, while `student show` said that audio arrives on time, and answered 404 after the class. Nothing grouped students by carrier, city or browser.
A student behind a firewall looked like one who had closed the page. Usage had no dates and no replays.

The design must hold at 400,000 viewers: 6,700 records a second and 72 million in an evening of three hours. They may cost 2% of the servers' CPU time and bytes, and a query of the evening may take 2 s.
A relay spends about 500 µs on a viewer-second, so the budget is 10 µs for each viewer-second, or 600 µs for each record.

## How a record travels

| Option | Result |
|---|---|
| In the media stream, through relays | Not built. It is the cheapest way, but a page that reaches no relay needs HTTPS anyway, so there would be two paths. It also changes the wire, the relay's hot path and a WebAssembly module with 3 KB of room, and a relay could forge records |
| Measured by relays | Rejected. A relay does not see an outage, a decoder's freeze or a blocked student, which is why `student show` was wrong |
| HTTPS, once a minute on a kept connection | Rejected by calculation: 400,000 idle TLS connections take about 20 GB at the gateways |
| HTTPS at once after a bad minute | Rejected. A relay's or a carrier's failure would make its whole audience do a handshake, and the newest minutes would contain only the bad records |
| **HTTPS at a time that the gateway assigns** | Chosen. A gateway hands out 20 slots a second, so a small class reports every 15 s and a large audience every 5 minutes. It closes the connection if the slot is over a minute away |

A report includes the present minute, and a later report replaces it with a longer measurement. That makes reports idempotent and small classes current.
The gateway that admitted a session stores its records, and the others forward to it. Otherwise a repeated report through another gateway, which bad networks cause most, would count twice.

The credential is the student's session token, which every student now gets. The ticket was the first idea, because it is cheaper to open. But it holds only a digest of a long user ID, a WHEP page has none, and it would bypass the table of permissions.

The page and the Go client each have a meter, against the rule that client logic is written once. The page's meter sees the pictures behind the decoder, which is what a grouping by browser is for, and also serves WHEP. One file of cases tests both.

## Where the records are

Recorders are optional, and their disks carry recordings that cannot be recomputed. Floor nodes must not share a queue with bulk data. So each gateway keeps its own records, and a query asks all of them.
A second copy was not built, because the records may be lost. A gateway's silence, its outages and the age of its store are the marks of a gap.

Three stores in pure Go got the same 1,330,000 records, in batches of 445 with a sync each, and then one grouping read them all. The figures are CPU times of three runs, measured on a shared and busy Xeon with `experiments/embedded-stores.go.txt`.

| Store | Write, for each record | Disk, for each record | Grouping of all records | The same for 24 million (extrapolated) |
|---|---|---|---|---|
| **Pebble 2.1** | 4.7 to 5.6 µs | 86 to 91 bytes, with its write-ahead logs | 1.2 to 1.3 s, beside unfinished compactions | 22 s |
| bbolt 1.5 | 17 to 21 µs | 189 bytes | 0.11 to 0.12 s | 2.1 s |
| SQLite 1.63 of modernc.org | 29 to 33 µs | 148 bytes | 1.1 to 1.4 s | 21 s |

No store can group an evening's raw records within 2 s on one gateway of three, so the sums had to be kept ahead in any case. That removed bbolt's advantage and SQLite's `GROUP BY`.
Pebble writes cheapest, is smallest, deletes a day as one range, and is already a dependency. bbolt also leaves erased records in its free pages.

A group's row holds a quarter of an hour: its total, and then its minutes. A query decodes the minutes only at the two ends of its period, and for the groups that it returns.
A row for each group and minute was not built, because an evening would have about 4 million for each dimension and gateway.

The first version searched the store once for each minute of a report, and its cache was no larger than its memory tables. One search for each report and a cache of 96 MiB together took a record from 95 to 59 µs (one run each, on busy CPUs). They were not measured apart.

## Erasure

A student's key is the hash that tombstones use, so a gateway applies a tombstone without learning the ID, and no restore concerns it. The gateway that answers also filters by its own tombstones, which covers a holder that has been down.
The model test of restores now stores a record with each contribution.

- Pebble keeps obsolete write-ahead logs for reuse, with the erased records in them. A cleaner with the marker of `ArchiveCleaner` turns that off.
- A gateway that had just restarted knew no tombstones, stored a late report of an erased student, and then skipped the erasure as already applied. A review found that, and the model test had not.
- A student who never reached a relay is in no other store. The erasure would have said that no class has the student, so it asks the gateways first.
- Pebble ends the process when a write fails. Its logger's `Fatalf` now blocks instead, so a full disk costs the records and not the joins.

## Measurements

Each has three runs on an otherwise idle machine with 32 AMD EPYC CPUs, at commit `da91f4b8`. The two benchmarks ran at the same time on separate CPUs.

`BenchmarkQualityReports` sends the 1,333 reports a second of 400,000 viewers to two real gateways for a minute. Each has a new connection with a full TLS handshake, and half are forwarded. The figures include the gateways' idle cost.

| For each viewer-second | Runs | Share |
|---|---|---|
| Gateways' CPU time | 6.60, 6.48 and 6.21 µs | 1.2 to 1.3% of a relay's 500 µs |
| Bytes, in both directions and with headers | 25.5 to 25.8 | 0.6% of speech alone at 32 kbit/s, and 0.02% of a viewer with 1 Mbit/s |

That is 1.9 ms for each report, and 2.6 CPUs in all. The guess had been 1 ms. In one profile, the TLS handshake took 35% and the token 9%. The benchmark leaves out three costs, which are extrapolated here:

- The first and last reports add up to a sixth in a lesson of an hour.
- The store was nearly empty. Over a whole evening it costs 0.6 to 1.1 µs for each viewer-second, part of which the figure includes.
- The certificate was ECDSA without a chain. An RSA key would add about 3 µs, unless the browser resumes its TLS session. **With all three, the cost would be about 2.2%.**

`BenchmarkEvening` stores 72 million records of 400,000 viewers in 24 gateways of one process, with 2,000 carriers and 5,000 cities, and checks each query's answer. Its files were in memory, and no network lies between the gateways.

| | Three seeds | One gateway with a third of the records and 40,000 cities, on a disk and two busy Xeon CPUs (one run) |
|---|---|---|
| By carrier | 0.27 to 0.35 s | 1.00 s |
| By city | 0.46 to 0.50 s | 1.51 s |
| By browser | 0.25 to 0.27 s | 0.55 s |
| By relay | 0.32 to 0.36 s | 0.51 s |
| One student | 6 to 7 ms | 13 ms |
| One erasure, with its compactions | 1.0 to 1.6 s | 2.8 s |
| CPU time for each record | 38 to 48 µs | 66 µs |
| Disk for each record | 42 bytes | 28 bytes |

A dead gateway adds 1 s to a query. A gateway runs one grouping at a time, so the four of the operator's page take the sum of their times.

## The planted carrier

`TestQualityRecordsNameTheLossyAndTheBlockedSubnet` drops a quarter of the UDP packets of one subnet, and blocks the media ports of another. Its first version dropped them on the sender's side, and the students measured only 8 to 11%.
The sender probably sees that drop as an error and sends again. Dropped at the receiver, the loss reads 17 to 20% within 9 s, because the client's mean starts at 0.

Repair hid that loss completely, with no silence and no freeze. So loss alone makes a minute poor, or the report would name a carrier only once its students suffer.

In a blind trial with `experiments/bad-carrier`, one of four subnets lost 8%. A model that had written none of this named it from one screenshot of the operator's page, whose top row said "100% on time". The trial also found:

| Finding | Result |
|---|---|
| The page also called the carrier's city and two of its relays worse than the rest | The manual says to follow the highest share. No query crosses two dimensions |
| A class ended while a gateway was down, and its clients knew no other. Their last minutes were lost without a mark | The store now remembers its outages, and the last report tries a second gateway |
| A new gateway marks every earlier period as incomplete | Kept, because it cannot tell that from a lost disk |

## Left to do

1. A filter across dimensions, and a list of the students who suffer most. The store has no IDs, so the list needs the attendance to resolve hashes.
2. The cost of a report is mostly its connection. A longer interval above 100,000 viewers would lower it in proportion.
3. A gateway that is removed from the cluster file takes its records along without a mark.
4. A refused or unreachable join, the use of TURN and a suspended audio output are not recorded. The load generator's viewers send no reports, so no large run includes their cost.
5. The last reports of a class that ends are spread over a minute, but not those of pages that close at once. That wave was not measured.
