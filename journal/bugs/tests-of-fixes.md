# Independent tests of fixes

Model-run testers who had not written a fix read it, and tried to break it on real processes. A bug that they found names them in its own file. This table also has the attempts that found nothing.
Earlier attempts are recorded only where they found a bug.

| Fixes | What was run | Result |
|---|---|---|
| K101 | Random long strokes, erasures, undos and page turns, compared live, replayed and after seeks; an upgrade | Held. A new capture may have masked the repair of old recordings |
| K102, K107 | Truncated, corrupt, missing and hanging replies of a bucket; damaged files; files polled during faults. No exports | K366 |
| K103 | Recorders down for a lesson, full disks, 24 random double faults | K365 |
| K104 | Seven writers under pauses, cuts and kills; 100 races of `PATCH` with a timeout | Held |
| K105 | Flapping links and relays' deaths | K351, and one [untraced lead](suspected-bugs.md) |
| K108 | A failing receiver, and one that only one gateway reaches. The day-old event was only read | Held |
| K110 | Every node killed after a mute without a quorum | Held |
| K116 | The debug port, the layer limit for each role and after a failover, the pacing of invalid tokens. The units were only read | Held |
| K119, K124, K126, K138 | Offline links; `status` and `capacity` through changes; overlapping commands; enrolment behind a paused gateway | Held |
| K120, K123, K127 | Deleted and restored pages; captions and long Opus packets; palms and screen sizes | K363, K361, K362 |
| K302, K322, K324, K317 | Restarts of all floor nodes, restores, a relay's pause and clock jump | K356, K357 |
| K333, K335, K348, K350 | Slow relays, and late media through faults. K334 and K343 were only read | K358 |
| K339 to K342, K344, K346, K347 | Ten timetables, tablets, fallback gateways, rewinds, Firefox | Regressions of K341 and K342, and K339 on the page; all fixed |
| K309, K314, K336, K352 | Breaks without a quorum, six kinds of fault at a moderator's core | A moderator's request takes 0.3 s longer, and one invitation is refused, when only its core loses floor control |
| K289, K349, K351, K353 to K358 | The finders' scripts, restores, drains and slow relays | K359, K364 |
| K359, K361 to K366, the second fixes of K339, K341 and K342 | Mostly the finders' scripts, and recordings with a dead recorder or bucket. K341's run was inconclusive | A regression of K366, whose fix no tester has tried |

The last tester also checked a record of clients under 14 random faults against the promises, on `2c80caa6` with seed 74421. No rule failed, and all nine planted errors were detected.
Three rules about time were inconclusive on busy CPUs, and the two about a lost quorum had no samples. Its rule for erasures accepts a pending class.
It left two leads, only read: with only the teacher's shard down, the list of lessons can offer a colleague's first; and a tablet that sleeps for over two minutes loses its lesson while the encoder reconnects.

An operator's test also upgraded a cluster of 4a4d6b9f with enrolled nodes and recordings to `90ece88a` by the changelog. During a class it then rotated both keys, revoked two relays and replaced the ticket key.
All 49 checks passed. The replacement voids about 10 s of visits, which the report marks, and the script was changed to accept that.
