# K143: CI failed now and then, and skipped tests without their programs

**Found by** CI itself: two of five runs failed.

**The rewind's lost syllable** occurred in 4 of 15 runs on three busy CPUs, always at the first live syllable. The first guess was a late worker that diverted too many frames, as in an earlier bug.
It was the test: `findSyllables` joins neighbours with the same index, so the first live syllable was joined to the last one before the rewind, 20 s earlier, whenever both had the index 0.
The test now cuts the observations before it finds syllables. With both forms computed side by side, the old one lost the syllable exactly in the runs with that coincidence.
One further run of the 15 lost a syllable in a stall of 640 ms, while compilers saturated those CPUs. That is an overloaded device, which K53 covers.

**`TestWHIPStreamThatReachesNoCoreHasAProblem`** failed in 1 of 40 runs under load. The status had a second problem, "no playable audio frame has arrived", although frames arrived. The test kills the cores as soon as one
has the teacher, which can precede the gateway's client being on stage, and that client then refuses every frame. The product blamed the encoder for it. A track's timeout now restarts while no core is reached.
That window was inferred from the code. `TestWHIPStreamThatHasNeverReachedACoreHasOnlyThatProblem` forces it, and failed before the fix with the same symptom.

**Missing programs.** `.ci/run` now installs SeaweedFS and ffmpeg 8 or stops, and sets `CI=true`. `make test-limits` runs the tests that needed flags.
One of them, `TestFullClassesUnderAMemoryCap`, already failed at 4a4d6b9f: floor nodes answered none of the visits that it reported in the name of a relay. Adding the sessions' proofs was not enough. It passes since it also has a relay's signer and settings, and gives its students their role.

`TestWHIPFromFFmpegWithOrdinarySettings` failed in one run of CI, and in four of four parallel runs at 4a4d6b9f: 3 s of sound spanned exactly 2.85 s. The first guess was a starved encoder.
ffmpeg's `-re` starts with a burst, which the gateway's capture clock absorbs at 5% of real time, and the test assumed that this ends within 5 s. It now paces ffmpeg without a burst, and keeps its limit of 2%.
So it no longer covers that burst. An independent review judged that weaker, and found [K316](k316-initial-burst.md), which has its own test.

**The replay at twice the speed** failed once with the syllables 2 and 4 as neighbours. They started 100 ms apart with at most 20 ms of silence, so syllable 3 had its time and its sound, but fewer than three identified hops.
That is inferred from this one sample. The first exemption accepted any pair with that timing, and a review showed that a repeat in place of the syllable passed it.
At that speed the test now accepts one such pair, if the missing syllable was identified in at least one hop, and neither neighbour lasts over 70 ms.

**`TestDismissalGivesTheRejoinATicketOfTheNewLogEpoch`** failed once, by reading because the restored replicas drew two epochs, one after the other. Accepting any epoch up to the last was judged weaker.
Equality, with the cores and relays paused until every replica was ready, failed once too, with a ticket two epochs below the last. Accepting an epoch up to 8 below was weaker again.
The test now has one floor node, so the restore draws exactly one epoch, and it compares for equality. It fails if the dismissal's ticket keeps the old epoch. Other tests restore three replicas.

**`TestEveryFileIsWholeOrUnavailableWhileARecorderIsSilent`** failed once in its setup, where a running recorder missed the gateway's 2 s on a busy machine. A bound of three attempts failed again, because the gateway does not wait for a recorder that has missed one, so the attempts took no time. Retrying for 30 s was judged weaker, because it would hide a wrong 503. The setups now run before any case, and repeat only an attempt that has lasted those 2 s, with a new gateway.
Virtual time would remove the cause, but `synctest` fails on the cleanup goroutines of the gateway's caches, which only the garbage collector stops.

**`exam.test.ts`** failed once in the tests' own `click`, which measured a button that the list had just replaced. It now waits for an element with a box.

**`class-end.test.ts`** failed once because a click on "End without them" had no effect. By reading, the notice of the lost connection appeared at that moment, and the page ignores a tap on a button that has just moved. The test now waits for that notice. A second case clicks before it, and withholds the worker's reports of the connection so that it cannot appear.

**`TestSessionNumbersGrowAfterEveryGatewayLosesItsDiskWithoutAQuorum`** had three causes. [One](k261-session-clock-after-a-reboot.md) failed CI, and two showed on saturated CPUs, each in about 3% of the runs.
The 5 s for a join without a quorum included the start of the gateway's process, which took up to 3.6 s, before its 2 s of waiting for the directory. They now count from when it listens, also in `floor_minority_test.go`.
The first guess, a kill before the list of classes was on the disk, occurred in none of 152 runs. And the test waited until `status` passed, which needs the viewer to be on time. It now waits until every node is ready, and after the join until `status` has no other problem.
A review showed that the test no longer notices a slow start of a gateway, or a long `sessionClockInterval`. A unit test now bounds that constant. The start keeps the general 20 s, because 5 s is too near the 3.6 s measured.

**`TestTeacherDisconnectsFromARevokedCore`** failed in 3 of 150 runs on saturated CPUs. In the one that was traced, the teacher had moved, and the core's last connection ended 30 s after the reload, which is the idle timeout.
By reading, a relay that abandons a dial in its last flight cannot send close_notify, although the core has already opened the connection. The test now also accepts a core that has received nothing for 5 s, since every peer pings within 2 s.
It still fails if the teacher ignores the revocation.

**The first subtest of `rewind.test.ts`** needed a recording of under 12 s. It now seeks to 3 s before the end, so it no longer covers a rewind that is paused without a seek.

## Stalls of the machine

These runs paused a test's whole process tree, as a paused virtual machine does.

| Tests | Stalls | Failures before the changes below |
|---|---|---|
| `cmd/classroom` | 200 ms every 5 s | 0 of 128 |
| `cmd/classroom` | 300 to 1,000 ms every 4 s | 5 of 128: the drain's test, and four that compare a recording |
| Its fault tests | 200 to 400 ms every 5 s | 0 of 18 |
| `cmd/classroom-bench` | 200 to 700 ms every 5 s | 0 |
| 20 packages with sockets or timers, with `-race -short` | 200 to 700 ms every 1.5 s | 0 |
| ffmpeg, and WHEP on one core | 200 ms every 5 s | 1 of 4, which was [K384](k384-ffmpeg-on-a-long-round-trip.md) |

**The recordings** had to equal what the teacher's client had accepted. But that client drops video up to the next keyframe when its path seems congested, which a stall of 330 ms or busy CPUs caused.
A stall of 500 ms is also a true gap in the coverage, and one near 1 s loses audio. `TestRecordingSurvivesTheLossOfEachRecorderAndOfFloorControl` failed in 18 of 18 runs with stalls of up to 1 s.
A recording must now hold only published frames, in order, and every video frame that a live viewer of that layer received. That viewer must play video in each phase. Excusing video only near a measured stall was the first plan, but some losses had none.
Missing audio and gaps are excused only where the test has measured a stall of its own process: of 250 ms within 3 s for audio, and of half its length for a gap. So a video frame that the viewer lacks too is no longer noticed. A recorder that drops one video frame in 100 fails the test.
The first form excused only audio that was in flight during a stall. With ten clusters on five CPUs and stalls of up to 1 s, two of these tests still failed, because audio was also lost in the seconds around a stall. Where it was lost was not traced.

**`TestOperatorInspectsDrainsAndBans`** failed in 7 of 18 runs, because `status` rightly called the viewer late after a stall. Every `status` after the drain must now show the drained relay and no other problem, and one must pass within 20 s.
So it no longer notices a drain that makes the viewer late for some seconds. It also reads the viewer's relay again while it waits, because a stall can move the viewer.

**`TestWHIPFromFFmpegKeepsItsInitialBurst`** missed its count in 9 of 12 runs with a stall each second. It keeps its limit, and a miss is a skip if it has measured a stall of 150 ms. `TestInitialBurstLosesNoSpeechAndLeavesNoDelay` covers the burst without a real clock.

**`TestTeacherDisconnectsFromARevokedCore` is unchanged.** With 12 clusters and 15 busy loops on five CPUs, and stalls of up to 1 s, its student played no audio for 20 s in 5 of 144 runs, twice in the setup.
Four of those were separate clusters within the same 7 s, which suggests a starved machine. The cause was not found: instrumented copies passed 312 runs of the setup and 240 of the whole test.

**`TestStudentsBehindOneLinkKeepTheTeachersAudio` is deterministic.** Each case gave the same count in 10 runs, from 20,007 to 20,321 against a limit of 19,900.

**`mathematics-board.test.ts`** looked for the pointer 4 s before a page turn, and failed on a busy machine. With a delay of 4 s before that turn it failed in the same way.
It now seeks to the measured middle of the time in which the pointer was held, and passes with that delay.

**The order of CI.** Under the unit tests and simulations, the host took up to a third of this virtual machine's CPU time, in stalls that `nice` does not prevent. The tests in real time now start after them.

**An independent review of the stall exemptions** planted a core that drops every 40th video frame, which the new recording tests passed. They now require every video frame unless the machine has stalled,
and every frame that a viewer has received. The ffmpeg burst deducts the stalled time instead of skipping. These remain weaker than before: the browser tests' stalls include the product's own waits for a CPU,
the echo limit is 50% for 3 s after a stall, and a repeated fragment of up to 40 ms is not seen.

**`state.test.ts`** failed once in two runs of all browser tests with every process stopped for 0.5 or 0.7 s about every 10 s: a tap on Invite had no effect. By reading, another hand expired between Playwright's check and its tap,
and the page ignores a button that has just moved. The tests' `click` now taps again if the page reports exactly that. It passed 16 of 16 forced cases. The same runs found [K386](k386-outages-restart-the-grace-period.md),
and a read that a navigation interrupted in `download-list.test.ts`, which the polls now repeat.
