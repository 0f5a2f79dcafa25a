# Stamping by epochs

## The problem

[Leases, barriers and marks](stamping.md) made each core prove a negative: no event that it lacks can get a stamp before this frame. Cores restart and
forget, so each of three rounds of rules left a hole. Four faults remained. Each is now a test in `internal/harness/classtest/stamping_test.go` that
fails on `278ff43`. All figures are simulated.

| Fault | On `278ff43` | Now |
|---|---|---|
| The only core with a release restarts without quorum | The speaker plays for as long as floor control is down | At most 1.5 s |
| Two sessions of the teacher across a partition | 75 frames of the older in 3 s, at a viewer with the newer's stroke | 0, and the newer's video within 3 s |
| The later session has the lower number | It is dismissed | The earlier is |
| The quorum is lost just after a grant | The speaker waits for it | Heard within 300 ms |
| The teacher's core is killed every 300 ms, for 0.3 or 1.2 s | A stroke waits 2.7 or 2.3 s | 1.2 or 0.5 s. The rest is the request's own repeat after 1 s |

## The design

One holder stamps in each epoch, the epoch is an event, and clients enforce the result. `internal/stamping/doc.go` has the rules. These choices
differ from the first sketch of it:

| Question | Options | Choice |
|---|---|---|
| What proves that a speaker may play | A mark on every audio frame, and empty frames without media. Or a watermark that heartbeats carry | The watermark. It needs no media and no new kind of frame, and a core as holder sends it the same way |
| Which events a speaker waits for | All through the mark, or only releases | Releases. A client that is behind on strokes still hears the stage |
| What the holder receives | Events without stamps, or only the head of the log | The head. No stroke crosses a narrow downlink before its stamp, and each message is a whole state, so the newest copy is enough |
| Who stamps what the last holder left | The new holder, or floor control with the claim | Floor control. A claim takes one round, and its stamp is the first watermark |
| When a speaker starts | At the final stamp, or at the holder's | The holder's. This closes the fourth fault and saves a round |
| A slot after a release | Delay the grant's stamp, or the request for it | The request, because a delayed stamp would delay every later event. Invitations take the slot that has been free longest, so only a full stage waits |
| A reload without quorum | IndexedDB and a Web Lock. Saving at `pagehide`. A proof from all cores. A synchronous file in the worker | The file. Its write ends before the stamp leaves, and its handle is the lock. `pagehide` races with the worker, and a proof from cores has the restart hole again |
| Session order for students | The join's class time in every subscription, or a shared clock at the gateways | The clock. It changes one place, where presence, cores and hands all compare the number. A lone gateway that restarts after its wall clock stepped back still misorders |

The file is not flushed, which would put a disk's latency before every stamp. A state older than 30 s is not resumed, since it may be from before a power loss.

**What it costs.** A client that is cut off from a release plays its speaker for up to 1.5 s. The old design was exact there, by delaying the acknowledgement. No design can be
exact and also keep speakers on for 1.5 s without the teacher and the quorum, because the cut-off side cannot tell the two apart. A teacher who changes device without a
quorum has only audio.

| The commit against its parent, 12 seeds | Before | After |
|---|---|---|
| `lesson-small.yaml`: longest time until a clean speaker is heard | 409 ms | 348 ms |
| The same under `random-node-faults.yaml` | 1,145 ms | 376 ms |
| Answer to an event at p99, clean teacher: without faults; with them | 221; 666 ms | 221; 509 ms |
| Bytes per media byte, clean links | 1.172 | 1.175 |

The code shrank less than expected. The commit removes 841 lines and adds 795, without tests, comments, imports and the 91 lines that replay old logs. The gain is that
the rule is in one package with three types, where it was in ten files of six packages.

## What went wrong on the way

| Fault | Found by | Fix |
|---|---|---|
| A core that reaches floor control but not the teacher would take the epoch every second | Reading | Probes carry each core's newest watermark, and the leader returns the highest |
| "A later stamp is always safe" was true for video, but gave one grant two stamps. After a failover a later report overtook a deferred one, and a speaker was heard 127 to 209 ms before the final stamp | The checker, in 3 scenarios | A report names the event before it, and applies only in order |
| During a burst on the teacher's uplink, listeners on stage played frames from after a release's stamp | A test written for it. The lesson showed 0 of 146 | Cores hold a slot's frames while its release waits for a stamp |
| One timeout of 1 s for a silent holder and for a waiting event. At 400 kbit/s and 40% loss in bursts, a live teacher lost the epoch 53 times in 30 minutes | A longer run than the test's | 2.5 s for an event while the holder is heard: 3 times. Without the cap, 1 and then 0. At 20% in bursts or 40% independent loss, 0 |
| Of two sessions that both waited for a core, the older replaced the newer | The swarm, 5 of 800 seeds | A session yields to a higher number whose epoch opened after its own start |
| With three sessions, a resent keyframe of a replaced one was decoded twice | Random schedules, 4 of 1,500 | The decoder refuses an older frame of another stream |
| A session that continued after a later one had the same incarnation, so its video counted as old | Random schedules, 1 of 10,000 | The teacher has 16,381 incarnations, not 127. This makes it rare, not impossible |
| Discarding every frame with an old mark | Reading: a reloaded teacher's references would break | Such frames are decoded and not shown |

## The model

The model has no cores. Any message that was sent can arrive anywhere at any later time, which covers every restart and partition. Each check tries every prefix of the log
as a client. It has two holders that can restart, and checks from every state that each can finish all stamps and reach a client.

| Log entries, clock ticks | 3, 2 | 4, 1 | 3, 4 | 4, 2 | 5, 1 |
|---|---|---|---|---|---|
| States | 184,164 | 247,346 | 5.9 million | 7.0 million | 4.7 million |

The first two take 2 s and run with the tests. No search found a violation, and each of 19 mutations gives one. Treating the holders as alike and normalizing a
restart and the frames without an epoch cut the states to about a ninth. The model is not the code: it missed the overtaking report, since it asks only that a stamp is safe, and not that it is unique.

`TestRandomSchedulesKeepOrder` runs the code, and evaluates frames by their author instead of their mark. It catches these planted bugs: a client that ignores epochs in
31 of 100 schedules, a frame without its mark in 5 of 100, and a watermark that lasts 15 s in 1 of 200. That last needed a fault that isolates the students with one core.

## The second version

The first version was no smaller than the leases, and stopped all speakers in two cases without a quorum although the teacher was sending.

| Change | Gain by itself |
|---|---|
| A watermark names the grants in force, not the last release | A release that no surviving node has stops only its own speaker. The gate keeps one entry for each slot, and no list of watermarks. It costs about 2 bytes for each speaker in a heartbeat |
| A session that continues an epoch never stamps: the epoch is *sealed* | Any number of sessions may continue it, so the seal can travel through the cores. That covers another device, WHIP and the Go client after a close. A reload needs no bound on the old session's frames |
| Without a quorum, a core that is behind a relay subscribes to it (`core/recovery.go`, 50 lines outside the count below) | Speakers and video go on after all cores restart, and the video if only a relay has an event |
| Floor control sends the head | Cores no longer derive it from events, snapshots and peers |
| One message with the whole state, sent when its bytes change | One chunk kind, one handler and one sender, and no version counters |
| A report is every stamp that is not final | No queue of reports with a timer each, and no rule against overtaking |

| Rejected | Why |
|---|---|
| The core renews a sealed watermark while it gets the teacher's frames | A core that is cut off would play a released speaker for as long as it hears the teacher. The next session knows when the epoch has changed |
| The next session takes over the right to stamp | Two of them can do so on the two sides of a partition |
| The last release of each slot in the watermark | Six indexes in every heartbeat, also with an empty stage |
| The teacher's client gives lost events back to the cores | It would keep the video on when every node with an event dies, and the stage when all cores and relays restart. But floor control would have to sign events and snapshots. The third version trusts the teacher instead |

The head first took its epoch from floor control's unstamped state, where that event has the stamp 0. Over 40 tests failed at once.
The gate first kept only the newest watermark, so a listener 900 ms behind never played a grant shorter than that. No test failed; a suite with
rapid toggling lost 3 to 10% of the speakers' speech. The model asks that some watermark reaches a client, not which ones the client keeps.
A burst of loss can also take every watermark of a short grant, so a grant's own stamp now counts as one. That needs each event to have one stamp in its epoch:
a holder with 64 stamps that are not final now waits, where it used to let the next stamp stand in for the oldest.

`journal/experiments/count-stamping.sh` counts the size. Code excludes blank lines, comments and imports, and characters exclude white space.

| Files that only stamp | Lines | Of code | Characters of code |
|---|---|---|---|
| `278ff43` | 1,100 | 766 | 24,998 |
| First version | 1,266 | | |
| Second version | 1,148 | 757 | 23,550 |
| The replay of old logs, which both versions add | 93 | 66 | 2,451 |

The leases also had much code in shared files, such as their messages. Over every production file that the two rewrites changed, the replay included,
there are 55 fewer lines of code and 2,578 fewer characters. Later fixes added 15 and 487, so it is smaller by 5 to 8%. The browser's store adds 41 lines of TypeScript.

With seals the model has 0.6, 0.8, 23.8, 25.3 and 16.5 million states in its five sizes and no violation, and catches 20 mutations.
Its log had no grant before the release, so it did not check that a grant's own stamp may count as a watermark. The third version does.

In swarm seed 30045766 the teacher's newest session ended. An older one, which had never had an epoch, missed the newest one's whole epoch and next saw a core's.
It yielded only to an epoch that a teacher held, so it claimed, and won. Yielding to every core's epoch that names a higher number would bring back the gateways' clocks:
a session that had ended long ago could dismiss a new one. Yielding after seeing the named teacher change was tried, but a lagging core's head fakes that change.
The state now keeps the stamp of the teacher's last epoch, which dates the takeover itself.

## The third version

**The model** now starts with or without a speaker, and alternates releases and grants without a limit. A client can have its grant with the holder's stamp or the
final one, and either counts as a watermark. A running holder can seal. The first search failed, with a grant, its release and the next grant: floor control took the
last stamp for all three, so one client had the first grant later than another had its release. That is the overtaking report above, which the code excludes and the model still
allowed. A report is now in order in the model too, and the other transition is a mutation. So the grant clause is safe only because of that order.

| Log entries, clock ticks | 3, 2 | 4, 1 | 3, 4 | 4, 2 | 5, 1 |
|---|---|---|---|---|---|
| Million states | 1.2 | 1.7 | 47.5 | 50.4 | 34.3 |

No search finds a violation, and each of 25 mutations gives one. The three large ones take over 10 GB.

**Limits without a quorum.**

| Case | Before | Now |
|---|---|---|
| All cores and relays restart | Only the teacher's audio | The teacher's client keeps a relay's buffer of events and pages (`participant/mirror.go`), and its core subscribes to it (`stream/restorer.go`). Speakers, video, bans and late joiners' boards go on |
| Only the teacher has an event | The teacher's video waits | The same transfer |
| Only a floor replica of the minority has the state | It stayed silent | It answers a core that has lost the quorum |
| A second session while the first is open | No video | The core passes the claim to the holder, which seals |

| Rejected | Why |
|---|---|
| Read the state only from a surviving floor replica | None need survive, and a minority may be far behind the teacher |
| The teacher sends only the stage | Nodes would have to serve banned students, and a joiner would have no snapshot |
| Signed events and pages | A signature on every event, for a party that may already draw, ban, stamp and end the class. A modified teacher's client can now also show its own class events that were never committed, but only by sending them while its core reaches no quorum |

The transfer is 190 lines beside `core/recovery.go`, and like it outside the count, since `278ff43` recovered nothing. It costs the teacher's client a second copy of the board.

**The holder's timeout.** `TestEpochStaysWithATeacherOnALossyLink -link-seeds 100` lost the epoch in 3 of 400 minutes, all at 40% loss in bursts (simulated). The guess was that
watermarks were repeated too rarely, or that stamps waited for 2.5 s. Neither was true: no frame of the teacher had arrived for 0.92 to 1.03 s either. The claim came after 1 s,
which kept 500 ms of the watermark's lifetime for the new epoch to reach the clients. But the speaker's frames take the same path, so only the commit needs time. The claim now comes after 1.3 s.
With five regions 70 ms apart, a teacher's crash still makes no frame of two speakers late (30 seeds). Two swarm scenarios with a teacher's link capped
near 150 kbit/s had 55 and 22 needless changes in 16 seeds, and now none. The 2.5 s for a heard holder now restart with each stamp, which changed neither count.
The test's two bursty links then passed 300 seeds each.

**Less code.**

| Removed | Why it was not needed |
|---|---|
| The gate's second record of each slot | By rule 7, no playout needs two grants of one slot at once |
| Encoding the state at every step, to compare the bytes | The order of two states, which the sequencer needs anyway, says whether one is new |
| The origin of a held frame | A peer drops a frame that it has |
| The end of the class in the head, and a core's own copy of the epoch | The core's buffer has both |

The count is now 1,154 lines, 759 of code and 23,723 characters of code, against 1,100, 766 and 24,998. So the code is slightly smaller, and has more comments.
