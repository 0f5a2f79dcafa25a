# A core's stop made every waiting student and relay search

**Found by** an independent, model-run record of clients under faults.

**How it showed.** While 60 students waited for the teacher, stopping one core caused 551 handshakes at nine relays within 3 s. If the core stayed down and the students left,
the relays kept the class, and the core was not replaced.

**Cause.** A core that has no teacher and misses a peer cannot exclude that the teacher is there, so every path is stale, and every child dials all its candidates.
Each relay's dials then count as children of the other relays.

**Fix.** A relay that has had no viewer at or below it for 20 s of such a search tells all its parents its distance from the nearest person. In an empty class those distances
count up to 16. A relay then keeps only its primary and its two pinned parents, until a person returns. In the original test, the core is replaced 45 s after the students have left.

**Cost.** Up to 16 small chunks on each connection between such relays. The distance takes the place of a count that is 0.

**Open.** The students' handshakes remain. A teacher's reload causes them too while a core is down. Without any search, nobody would find a teacher behind a partition.

**Failed attempts.** An independent, model-run test broke the second and the third on real processes.

| Attempt | Result |
|---|---|
| Ending only the relays' search | They stayed connected as each other's standby, and as the parent with a quorum |
| Ending it by the count of viewers alone | A child reports its viewers only to its primary. Students heard no teacher if only another relay reached both sides of a partition |
| Letting 8 to 16 viewers search at once, and the others within a minute or when a core attests its teacher | 264 handshakes instead of 551. But students waited up to 39 s for audio if that core had just restarted, or its attestation had expired |
| Renewing that attestation | It passed those two tests. A viewer who alone reached the teacher's side still waited up to a minute (simulated), so the sample was undone: it traded audio for load |

**Tests.** `classtest/waiting_room_test.go`, `classtest/unattended_relay_test.go`, `classtest/waiting_partition_test.go`.
