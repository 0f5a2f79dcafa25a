# K115: a stolen relay could harm more than its own viewers

**Found by** the work on [a relay's authority](../decisions/relay-authority.md), as K71. It is only partly fixed.

## Fixed

| Power | Cause | Fix | Test |
|---|---|---|---|
| Disconnecting another relay's student | A relay cannot verify a student's ticket, yet ended older sessions at once | It announces the student's sessions, the newest first. A core verifies the proofs, and names the replaced one | `TestRelayCannotDisconnectAStudentOfAnotherRelay` |
| Announcing false cores | Any node signed a change, and signed a child node's without a check | Gateways sign each change, and so do cores. Nodes verify it from children and from parents | `TestRelayCannotAttestAChangeOfCores` |
| Asking a core to host a class, or sending a relay floor control's messages | The mesh refused only listed messages | [It now permits only listed ones](k111-revocations-and-keys.md) | `TestEachRoleSendsOnlyItsOwnMessagesOnTheMesh` |

The planned fix for the first was a signature in each student's ticket. The cores' proofs already decide the same between relays, so joins gain no work.

**Cost.** An older session on the same relay worker ends 50 ms and one round trip to a core later, as one on another relay does. While the relay reaches no core on the mesh it stays,
until the next announcement, which follows every minute. A change of the cores is 57 bytes longer.

### False events for a core

**Cause.** Without a quorum, a core that was behind dialed the relay that claimed the most events, and merged all that it sent, frames and notices included. A relay also had the key
that signed the teacher's copy. And a false claim kept the core from asking anyone else.

**Fix.** A core dials no relay. Relays keep a `stream.SignedLog` of what their parent cores have signed with the proof key, and return it to the `Restorer` that already served the teacher.
The core asks every relay that is ahead, and the teacher. Signatures do not cross a hop between relays. A relay that has had events from another loads the board again when it returns to a core.

**Tests.** `TestRelayCannotGiveACoreAForgedEvent`, `classtest/relay_recovery_test.go`.

**Cost.** 8 bytes and an HMAC for each event to a hub, and a snapshot with its two small pages every 64 KiB. A hub keeps the encoded board and the events since for each class.
If the cores, all hubs and the teacher fail without a quorum, the edges can no longer restore the class. Restarted cores get no slides from relays, so a node that lacks one waits for floor control.

**A failed attempt.** Cores that never recover from a relay broke five tests of promises without a quorum, and that was undone.

### Any class, and any route

**Cause.** A relay seals its own tickets, and every node believed the route in one: the class, its shard, start, log epoch and cores. Attendance reports named any class.

**Fix.** A gateway puts a `link.RouteProof` into each ticket, an HMAC of the route without its cores. Relays copy it into their own tickets and reports, and cores and floor nodes verify it.
A relay cannot verify it, so only equal routes share a tree and a visit recorder there. A forged route gets a tree of its own, which no core serves. Recorders get the proof's key from a gateway, for their fallback relays.

The cores change, and relays renew tickets, so no proof can cover them. Gateways list each class's first cores to all cores, and later ones are signed. Those and a ticket of staff
override what a relay has named.

**Tests.** `TestRelayCannotWatchAClassWithoutAViewer`, `TestCoreAdmitsARelayOnlyWithTheRouteOfAnIssuedTicket`, `TestRelayCannotMarkTheAttendanceOfAClassWithoutItsStudentsAsIncomplete`,
`TestRelayCannotGiveAnotherRelayFalseCoresInATicket`, `TestRelayCannotGiveACoreFalseCoresInATicket`.

**Cost.** A ticket has 7 bytes less for the user ID and the name, and a report 16 more. Each gateway sends each core about 6 bytes per class twice a second. A relay that has missed a change of the cores
can receive a class twice, until the older tree's viewers leave. A recorder that has heard no gateway since its start can use only the cores. After a replacement of the key, a relay's reports on
the ended sessions are refused, so the attendance is marked as incomplete. Between a class's placement and the next list, about a second, a core can still host it with false cores.

**Rejected.** Passing a viewer's session proof up the tree would let a hub make that student's requests. Listing all routes to all relays would send the whole list to each for every new class.

### Invented requests

**Cause.** A request's proof was that of the session, which the relay reads in the ticket.

**Fix.** The join's reply gives a student a key that derives from the proof key, the session and the name. It is in no ticket. The client signs each request with it, and a floor node derives the key again
and verifies. A relay can still set the arrival time. The filter also refuses a student's command with a staff's idempotency key, which would have let a relay apply a request twice.

**Tests.** `TestRelayCannotInventARequestOfItsOwnStudent`, `TestRelayCannotChangeARequestOfItsOwnStudent`.

**Cost.** 9 bytes for each request, which the simulator's clients omit. The filter decodes every command again. A batch of 64 hands takes 447 to 461 µs instead of 85 to 95 (`BenchmarkRelayFilter`, three runs on a loaded machine),
so 250,000 hands take about 1.8 CPU-seconds of a floor node (extrapolated).

### Stepping the class clock

**Found by** reading the code for the previous fix.

**Cause.** Every node stepped to the clock in a child node's subscription. That let the class clock outlive the cores, and it made the class follow a relay whose own clock had jumped.

**A failed attempt.** A running core took steps only from its peers and the teacher. At least seven regression scenarios then failed, among them `clock-step-behind-queue.yaml`: viewers had no audio for 15 to 23 s, because
a relay whose clock has jumped never stepped back. The change was undone.

**Fix.** Cores sign each second of their clock, and send that to child nodes. A running clock follows a relay only if it is behind such a time, and at most a minute beyond it. So a relay can still carry
the later of two timelines across a partition, or to restarted cores, but has no say while the cores agree. A relay that is ahead of every heartbeat and signature steps back instead.
The teacher, whom cores do follow, had followed any relay that it dialed in a search for cores, and now follows none.

Until then its clock is wrong, and nothing corrects that afterward any more. So after 500 ms without running, which is a pause or a jump, a relay holds attendance reports, reports of its clock, and [only those quiz answers](k327-held-answers.md) that its clock makes late.
A heartbeat or the step back ends that, or else 3 s. The instants before the jump keep their class times.

**Wrong guesses.** A step to exactly the signed time repeated up to a second of class time. One to 2 s beyond it still made viewers step back, and decode a keyframe twice. Holding the answers did not fix `clock-step-at-quiz-opening.yaml`: a joiner had taken the wrong clock from the relay. Without the earlier instants' times, a student of 64 s had attended for 34 s.
As a reliable chunk, the signature changed the simulator's random sequence, and `video-after-repeated-downloads.yaml` and `TestViewersLeaveAFlappingRelayAndReturnSlowlyAtDifferentTimes` failed without any step.
It needs no repair, since the next one replaces it. Both tests pass now, but they depend on their seeds, as K60 says of others.

**Tests.** `TestRelayCannotStepTheClassClock` and `classtest/relay_clock_test.go`. The first one's intruder has the node ID 0, which a core with fewer than two peers took for a peer. No real connection has that ID.

**Cost.** One Ed25519 signature for each class and core each second, and about 70 bytes a second on each connection between nodes. Viewers get none. A node verifies one only when it joins a class, or when a child or a step brings a newer one.
A paused relay's answers wait for a round trip to its parent, or for 3 s without one, but keep their arrival times. A relay whose clock jumps while it reaches no core for over 3 s dates visits wrongly until it does ([K317](k317-cut-off-relay-with-a-jumped-clock.md)).
If all cores are down for over a minute and their wall clocks are behind the class clock, the class time omits the rest of the outage, and viewers restart their playout.

## Still open

| Power | Expected failure |
|---|---|
| Showing its viewers a false event, stage, page or quiz | `TestRelayCannotShowItsViewersAForgedEvent`, `…AForgedSnapshot`, `…AForgedPage` |
| Playing them false media | `TestRelayCannotPlayItsViewersAForgedFrame` |
| Adding up to a minute to a core's clock that starts, or that must step anyway | `TestRelayCannotStartTheClockOfRestartedCoresAhead` |

**A clock that starts.** No time is signed while all cores are down, so only a relay's or the teacher's clock has measured the outage. A core therefore starts at a relay's reading, but at most a minute after both the class's age and the last
signed or stored time. Without that minute, every viewer would step back after each restart of cores whose wall clocks are behind the class clock.
A relay can add its minute again each time that it brings one core's signature to another before that has followed its peer, as across a partition.

**Its own viewers: two attempts.** The first only added a signature's 65 bytes to every event. It removed no power, because a relay encodes each joiner's snapshot and pages from its own state, and could forge those instead.

In the second, `experiments/signed-events.patch`, a core signs the digests of each event and of the stage, epoch, lifecycle and current page after it, with Ed25519 and a fixed key. Relays pass that on with the event, and with any snapshot
that ends there. Viewers in Go verify both. The forged event and the forged snapshot were refused. The rest of `classtest` passed, and so did the simulator's lesson, narrow links, every fault and random floor faults.

| Measured on a shared AMD EPYC core, three runs of the patch's benchmarks | |
|---|---|
| Added to each event and snapshot | 129 bytes |
| A core's signature | 36 to 49 µs |
| A viewer's verification | 47 to 69 µs |
| Encoding and hashing a page of 1,800 strokes, 472 KB | 2.0 to 2.1 ms |

It was not adopted, because the forged page still arrived, and a relay can make its viewer load pages at any time. The board, the quiz and the announcement are all pages. A digest of the page with each stroke
would cost a core the last row each time, so pages need an incremental digest. Two more parts were not built: the browser's module has no synchronous Ed25519, and clients need the cores' public keys through rotations.

**A lead.** A forged connection shares its student's work budget at that worker. One simulated flood of requests did not delay the student's hand. The allowance for pages was not tried. Nor was a forged request that takes a sequence number at the student's other relay, and so delays the true one.
