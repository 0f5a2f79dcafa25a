# Independent checks of answers, floor control, links, overload and reach

A model that wrote none of the code made these checks. Real processes ran on four CPUs of a machine whose load average was often over 100,
so each run says whether its own timers were late. *Simulated* marks virtual time, and all else is measured on real processes.

## The scripts of the known bugs

105 scripts reproduce K101 to K146. They are not in this repository. All ran on `e80586da`, and those that stayed broken also on `35f0f1e9`. None shows a regression.

| Count | Result |
|---|---|
| 93 | Passed at the first attempt. One field was renamed first, from `UnverifiedQuizzes` to `LateQuizzes` |
| 4 | Needed another path to SeaweedFS, or an ffmpeg with OpenJPEG, and then passed |
| 2 | Exceeded a timeout beside six other scripts, and passed in a second run with less load (`views-exceed-timeout`, `export-shifts-captions-after-pause`) |
| 2 | End with an error of their setup on both commits (`erased-student-fails-views`, `idle-class-not-recorded`). They show nothing |
| 4 | Expect behavior that the changelog has replaced, and pass when adapted as below |

| Script | Adaptation | Test in the repository |
|---|---|---|
| `quiz-opens-closed` | It read the time left from `ClosesAt`, and got 7.8 s of 10. The device now counts, so the student answers after 9.5 s, and that must count | `TestQuizKeepsItsDurationAlthoughItsFirstStampIsLost`, `TestEveryDelayGetsTheSameTimeToAnswer` |
| `delete-after-restore-keeps-recording` | It deletes both IDs of the lesson | `TestErasureAndDeletionReachRecordingsThatARestoredBackupLacks` |
| `erase-after-restore-keeps-voice` | It reads the recording of the earlier ID | The same |
| `restore-repeats-lesson` | It adds up the recordings of both IDs | `TestRestoreRecordsNoPartOfALessonTwice`, which is new and was never seen to fail |

The 56 shortest scripts passed again on `718a8b38`, after the gateway's split.

The tests of K146, K269, K289, K336, K349, K353, K355, K360, K365, K368, K369, K371, K379, K382, K383, K385 and K387 pass, and none of these is a known issue any more.

## Stores and backups of every release

The binary of each disk format from 1 to 9 held an ended and a running class on three floor nodes, and wrote a backup. Each class had 40 strokes, three students with raised hands and a ban.
From format 2 on it also had a slide, a quiz with answers and a question. `e80586da` then opened the store, and restored the backup.

All 18 had every stroke, the slide and the ban, and the stores had the hands. From format 2 on, the ended class's attendance was identical to the release's own.
Format 1 stored no visits, and its report says so. After a restore, the successor's list of bans shows the ID in place of the name. Recordings were not part of this check.
Formats 1, 5, 8 and 9 gave the same result on `718a8b38`.

## Floor control

| Promise | Check | Result |
|---|---|---|
| No hand, answer or event is lost or doubled when batches are repeated | 1,200 viewers on 12 workers. The leader restarted, paused and lost its outbound links during storms and quizzes, and then all floor nodes restarted and stalled | Every safety row held. The run is void for times, because 9% of its timers were late |
| Writes and hands resume within 3 s (T11) | The same run | Within 1.3 s |
| T11, T12, T13 and T15 also hold just after stalls have lengthened the timeouts | Simulated, three seeds each | Held |
| The promises of [`promises`](../../promises/README.md) under stalls, slow CPUs, partitions and lost quorums | Seeds 7101 and 7102, three minutes each | Every safety rule held. Seed 7101 was inconclusive for five rules about time. Seed 7102 failed `teacher-video`, which is K451 |
| The same under faults of cores, relays and regions, with batches between cores (`718a8b38`) | Seed 7103, twice | The first run shared its CPUs with the whole test suite, and was inconclusive, with writes of up to 10 s. The second had no late timer, lasted two minutes, and all 36 rules held |
| One class's storm delays no other class, and the throughput holds at three times the load | Not checked, because four CPUs cannot saturate a leader | |

The first run of seed 7103 showed two faults of the check itself, which are open:

- It failed `quizzes` without a leak. A joiner applied the recount of an earlier, revealed quiz before its page of prompts had arrived, and `workload/callbacks.go` compares with that page.
- The nodes run at a lower priority than the check, so they can starve while its timers are on time. Seed 7104 failed `hand-latency` under the same load (14 of 242), and was not called inconclusive. It was not repeated.

## Links

All rows are simulated, with three seeds unless they say otherwise.

| Promise | Check | Result |
|---|---|---|
| T27 with queues of 20 ms to 1 s, among 500 other viewers, with slides and a storm, and through a relay's death | Six scenarios with one worker for each relay | Held |
| T27 wherever the students are served | 200 students on 32 workers; 50 on 16 workers, on 8 relays and on 24 | **Failed** on `e80586da`: 97.5 to 99.1% of the audio, and 1.2 to 2.0 times the link. `fb1076ac` fixes the first three by its author's runs. `b6ffc1d7` does so for the last |
| T30 at other caps and queues | Six caps, with queues of 50 ms to 2 s, and eight viewers a class | 97.1 to over 99% of the frames on `e80586da`. The loss appears to be a fixed time at each join. It was not measured again after `cec08956` |
| Loss between nodes does not cost the upper layers | Loss on all links from the cores, without a cap, two seeds | **Failed** on `f0de5bc9`. The best layer was served for 19% of the time at 20% loss (98% before), and for 73% after 2 s of 40% loss (99% before). With `2034a73a`, two new seeds give 99% and 97% |
| The low audio layer is intelligible, and a real encoder follows the uplink | Not checked | |

## Overload

One relay had a cgroup's quota of 0.05 to 0.1 CPUs. That exaggerates its fixed costs, such as garbage collection.

| Promise | Check | On `e80586da` | On `1eee5ec7` |
|---|---|---|---|
| Those admitted keep T1 | 1,000 viewers, about six times the capacity for video | **Failed.** The relay kept admitting, so 92.3% of the audio and 4% of the viewers were on time. 17 events were lost | 97.7% and 62%, and no lost event. 0.101% of the timers were late |
| Full service returns within 5 s | 700 Go clients, about seven times. Seven eighths then left. The clients saturated their own CPUs | **Failed.** The relay served nobody from 55 s on, also 20 s after the load had fallen | No collapse. All heard within 11 s, and 41% had video after 23 s |
| Waiting students get events, attend and can go on stage | The same clients | Held until the collapse | All 103 got a quiz within 1.1 s, and their answers counted |
| Staff are never refused | A moderator joined the full relay | Heard within 1.3 s | |
| A refused page says so, and joins by itself | Chromium | Held, except in the collapse | Held |
| T29 (c) | Stalls of exactly 400 ms on all nodes, simulated | A second failover of the teacher in three of six seeds | The same, which is K450 |
| The search through hubs finds a live path (T19) | Dead, deaf, mute and stalling hubs, with partitions. Simulated, six scenarios with four seeds each | Held (`0e2cd9b3`) | |

`classroom student show` names three causes for a refused student, and a full relay is not among them.

## The swarm

599 of the seeds 710000 to 710599 passed on `e80586da`, and 198 of 720000 to 720199 at intensity 6 on `0e2cd9b3`.
All 300 from 730000 on passed at intensity 3 on `718a8b38`.

- Seed 710448 fails `quiz_answer_errors`. Both relays of a student cannot reach floor control, the client dials no third, and the answer is stored as late. That is the documented rule, but the checker has no excuse for it.
- Seed 720139 fails the same row while floor control's region is cut off and the hubs restart. The student is outside that region, so it is probably the same gap of the checker (K453).
- Seed 720022 fails T19, and its shrunk scenario fails equally on `35f0f1e9`. It looks like K131.

## TURN

Chromium played a continuous tone behind a proxy that passed only TLS, with two gateways (`a09525c9`). There was no other load on them.

| Fault | Longest silence |
|---|---|
| None | 0.14 s |
| One gateway gets SIGKILL or SIGTERM | 0.03 to 0.9 s |
| The active relay stops | 0.1 s |
| Both gateways are down for 3 s | 3.1 s |
| One gateway stops without closing its connections | 0.7 to 1.4 s in four trials. **14 s in a fifth,** until that gateway resumed |

In the fifth trial, four pages shared four busy CPUs, and the gateways logged 153 aborted TLS handshakes in 8 s. One page opens 26 TLS connections to join, and 34 to 55 for a failover.
After a gateway has been down, both connections of a page stay on the other one. Two further pages played for 18 minutes, which covers the refresh of their allocations.

`0cf9de79` makes a page request one allocation at a time. With it, seven trials of a stopped gateway cost 0.6 to 0.8 s, and a failover took 15 to 17 connections. Three pages ran, on CPUs that were less busy than in the fifth trial.

## Restreaming

A course ban held on all three gateways, for class, course and session tokens, later lessons, recordings and notes (`a09525c9`). It was made while the directory's leader was stopped,
and outlasted a gateway's restart without a quorum, a restore and an erasure. Viewer codes resolved during and after a class.
A banned student who was connected to a class stayed in it when that class was moved into the course, which the manual now says. The code on the page, WHEP and downloads were not checked.

## Quality records

`experiments/bad-carrier` dropped 8% of the UDP packets of one of four subnets, which it chose at random (`1eee5ec7`). The answer was written down from one screenshot of the operator's page,
and was right. That is one trial. The page also named the carrier's city and one relay, with half of the carrier's share of poor minutes.

A dead gateway and a lost disk were marked as gaps, and an erasure and a deletion reached a gateway that had been down. If a class ends while a gateway is down and its clients know no other, their last minutes are lost.
That had no mark until `4c956c90`, which was not tried again.

## Changed tests

The review read the diff of every changed or deleted test, scenario and checker from `e80586da` to `2178f88b`. For the tests that the gateway's split moved, a script compared each function's numbers, comparisons and assertions instead.
One change was weaker, and was replaced before it landed: it dropped the limit of 2 s for waiting students at 20% loss, and let them take a minute to connect.
These three remain weaker in some respect:

| Test | What it no longer asserts |
|---|---|
| `TestMinimalServiceGivesNewStudentsOnBadLinksTheirAudio` | The audio of a student's first 3 s. Its limit for the next 5 s fell from 0.7 to 0.4% |
| `TestStudentsBehindAFullLineKeepTheTeachersAudio` | The frozen time with a queue of 1 s, a policer or eight workers. Another test pools it for a queue of 100 ms. Those limits were new, and T27's are unchanged |
| `TestRandomFloorFaultsLoseAndReorderNothing` | T11's 500 ms for hands in each run. One hand on a bad link took 527 ms, and the test now pools eight seeds of 24 viewers instead of judging four of eight. The pool of eight viewers would still miss, by that one hand of 92. The safety rows are stricter |

The review did not cover new test files, the moved helpers of the gateway's tests, or whether a new test fails without its change.
