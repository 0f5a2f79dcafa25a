# The swarm, and the oracle of T19

## Problem

On commit `278ff43` every scenario in the repository passed, and six workloads that the project had not been tuned to all failed. Each scenario
had been passed by adding a case for it. `random_faults` drew only the times and targets of faults, from a list that somebody had thought of, on
one cluster and one lesson. It could not judge audio either: under arbitrary faults nobody knew which silence was the product's fault.

## Design

**The whole scenario comes from the seed,** and each seed leaves about half of the features out. With every feature on, they suppress each
other: a class that loses its cores every second never builds a backlog of events. Half of all times fall shortly before one of up to three
focus times, so faults overlap within milliseconds.

**A case is a YAML document, not a `scenario.Scenario`.** The other choice was to marshal the struct. That needs an encoder for every type, writes
every default, and lets the file differ from what ran. With documents the shrinker is generic too: delete a key, delete an element, halve a count.
A new key of the format is shrunk with no new code. Parsing costs about 2% of a seed. It was 10% while each new fault parsed the whole file again.

**One function says which scenarios the promises cover** (`validateRecoverable`), for the generator and the shrinker. Without it the shrinker
reaches a trivial failure, such as a fault that lasts until the end.

**The oracle** is a breadth-first search over the outages that the injector announces. It never looks at the product.

| Reading of "once some path has lasted for 3 s" | Result |
|---|---|
| Literal: every frame with a path that is 3 s old must be on time | Not built. The death of a viewer's relay and standby at once would have to lose no frame, because a third relay's path is always old. T14 allows a cold reconnect |
| The 3 s start again at every fault of a core or relay | One flapping node, even an unrelated one, exempts everything |
| **Both:** T1's shares on frames without a recent fault, and no silence of over 3 s on any one live path | Chosen |

**Shares are pooled, and silences are not.** A case has about 7 viewers, so T1's shares can fail only over many seeds. One viewer who hears
nothing must fail its seed at once, or it cannot be shrunk. `unconverged_audio` asks 99% of every viewer on a clean path. That is stricter than
T1, which asks it of 99.5% of them.

**Cost** (measured, AMD EPYC, shared): about 1 CPU-second a seed. The profile is flat: cores 16%, floor nodes 11%, the collector 17%. The command
lowers the collector's share with `GOGC=800`. Most seeds have little video, since bytes cost time and find little.

## The fault that it was built for

On commit `388a442`, with the old selection, 15 of the seeds 1 to 300 failed `path_recovery_violations`. Seeds 2 and 43 shrank to the
isolated region: three regions, three viewers, and one fault, `{action: partition, target: {region: north, select: all}, duration: 4s}`.

To put the fault back: `git apply journal/experiments/isolated-region.patch`, then `make test-swarm`, the 50 seeds that CI runs. On commit `9348eaf`
seeds 2 and 4 fail, and seed 2 shrinks to the same file. The first attempt only made the selection ignore the heartbeats' end-to-end fields, and all 100 seeds passed: the
teacher's copy of its audio to a core that is cut off is enough by itself. The patch removes both.

## Faults of the product

The files are in `internal/harness/sim/testdata/regressions/`.

| File | Fault |
|---|---|
| `clock-ahead-beyond-partition` | The class clock steps forward on the side of a partition that lacks the teacher. |
| `clock-step-before-core-loss` | A core's clock steps by 255 ms, the teacher follows it, and the other core must then take the teacher's frames. |
| `clock-step-before-isolation` | A core's clock steps by seconds just before it is cut off, so only the teacher can carry the new time to the other core. |
| `clock-step` | The only core's clock steps by 3 s, which voids every measurement of its offset. |
| `events-overtake-snapshot` | A viewer is far behind after a pause, and the events after its snapshot arrive before the snapshot. |
| `own-queue-after-cap-cut` | A cut of the cap leaves a queue of 1.6 s. The search for another relay then kept that queue full with handshakes. |
| `replay-after-rewind` | A viewer joins behind a long uplink queue, so its first class clock is ahead and must step back. |
| `restart-during-core-handshake` | A core restarts twice, the second time during the handshakes of the teacher and the relays. |
| `restart-during-standby-handshake` | A viewer's relay and the standby that it is dialing restart during the handshake. |
| `restart-without-quorum` | Every core and relay restarts without a quorum, so no node has the class's bans. |
| `silence-after-long-delay` | A round trip of over 2 s made the core discard all audio as late, so that nothing ever corrected its estimate. |
| `slow-search` | The only live path ends at the ninth relay of the list, and each relay without a path held up the next dial. |
| `three-teacher-sessions` | Three sessions of the teacher publish for a moment, and a merger has room for two streams of a track. |
| `two-teachers-at-once` | Two sessions of the teacher publish while no quorum can order them. |
| `two-waiting-teacher-sessions` | Two sessions of the teacher wait for a core, and the older one replaces the newer. |
| `abandoned-handshakes` | A fault of the simulator: an acceptor repeated its flight for 10 s to a dialer that had closed, because the amplification limit was not modelled. With the limit, the real transport's third copy of that flight failed T1 for 3.2% of 720 joiners on 100 kbit/s. Two copies: none. |
| `join-behind-queue` | A standing queue put a joiner's class clock 110 ms behind, so a delay of 900 ms was really over 1 s. Playout now subtracts the clock's uncertainty above 80 ms. |
| `clock-step-behind-queue` | A precise measurement that a step had refuted still outweighed the imprecise ones after it. |
| `clock-step-beyond-partition` | A core whose clock was ahead discarded the teacher's copy as old, and only the teacher linked it to the others. The teacher now follows any core that is a step ahead. |
| `hubs-follow-each-other` | Hubs that were each other's second parent kept an error of 200 ms for ever, so their viewers hid the speakers' video. Clocks now follow a tree. |
| `probes-after-competition` | Under clock drift the size of the packet that had set the base delay was never updated, and cancelled every small probe: no video for ever. |
| `video-after-heavy-loss` | Loss of 88% counted as a policer, whose bound grew to a minute. Video at the end, in 16 seeds: 93% of viewers before, 100% after. A first rule, for loss within the bound's own time, changed nothing. |
| `events-after-small-mtu` | A false policer bound of 56 kbit/s starved the events for over 10 s. Any bound below 250 kbit/s now lasts a second. |
| `two-teachers-at-join` | The session whose first frame arrived last counted as the newer. Sequence numbers now decide. |
| `slow-relays` | Parents were compared only with each other, so two that were both 900 ms late looked healthy. Silence: 7.7 s before, 1.1 s after. |
| `restart-of-only-path` | A restarted relay was redialed only after a trial of each of eight others. |
| `return-to-dead-relays` | A released speaker dialed relays at the pace of a standby, and lost its core first. |
| `narrow-teacher-uplink` | The copy for the second core filled an uplink of 125 kbit/s for as long as it lasted. Audio on time: 11% before, 97% without the copy, 100% with the next two changes. |
| `strokes-on-narrow-uplink` | Requests had no limit beside the audio. Longest silence in 12 seeds: 6.7 s before, 0.3 s with a fifth of the link. An uplink without video was also never probed. |
| `restart-on-narrow-uplink` | A publisher sent 870 kbit/s of repairs to a dead core, so its next handshake waited behind them. |
| `clocks-merge` | A forward step of the class clock emptied every playout buffer. Audio on time in 12 seeds: 99.49% before, 99.87% with the step deferred. The row first excused this, which was wrong. Restarting the clock from the last stamp would avoid the step, but attendance needs the class's age. |
| `handshakes-after-outage` | When the client's own outage ended, all nine dials of its search were answered at once. Silence: 8.4 s. Two handshakes now run at most. |
| `stroke-burst-on-narrow-uplink` | Requests were paced only below 250 kbit/s. They now get what the audio leaves of any uplink. |
| `snapshot-from-new-core` | A replacement core's snapshot was milliseconds ahead of a relay's other parent, so every viewer loaded the board again. A node now waits 200 ms for the events. |
| `class-clock-restarts` | A relay without a path repeated its last heartbeat as fresh, and viewers stepped to its abandoned timeline. Marking that heartbeat stale passed one seed by chance. A step now needs a heartbeat on the new timeline. |
| `overfilled-teacher-link`, `invitation-on-overfilled-link` | See [deep queues](#deep-queues). |
| `catch-up-beside-video` | The reservation for a frozen picture preceded the board, which hides that picture until it has loaded. |
| `delay-after-loss` | No fault. It shows the return of the delay, for which the swarm's quiet end is too short. |

Four faults have no file. A core that restarted alone got the class clock only from an active subscription. A silent parent outranked live ones
whose class clock had restarted. On a link that lost 1%, chance kept the playout delay at 900 ms, so the loss meter now needs two standard deviations. And one
heartbeat from a stepped clock could outrank all later ones; that was found by reading, and was a wrong guess at the cause of `clock-step-beyond-partition`.

To find these with few CPUs, most sweeps drew 7 more faults for each seed, and link changes and the teacher's interruptions about twice as often.
The simulator's profile is still flat (no function above 2%), so it was not made cheaper. The shrinker now reduces the classes before the
single faults, which makes most of its runs cheap.

## Deep queues

More node faults found nothing new: about 600 seeds at `--intensity 3` passed. Two of the last four failures of plain seeds had no node fault, only a cap of
200 to 320 kbit/s before a queue of over a second. So a temporary generator gave every class such a cut (100 to 400 kbit/s, 0.7 to 2 s, for 8 s).
Failed seeds of 400, simulated, each row with those above it:

| Change | Failed |
|---|---|
| Before | 17 |
| No dial, trial or hot standby while the newest round trip is 400 ms above the least | 14 |
| Both ends flush every 80 ms behind a queue of 333 ms, and idle connections every 400 ms | 4 |
| The client measures its downlink's queue by heartbeats, which acknowledgements correct | 1; 3 of 400 other seeds |

A teacher sent 150 to 200 datagrams a second, of which 50 were audio, so headers alone kept 200 kbit/s full. A handshake takes about as much.
The round trip was too slow a sign, because a viewer pings once a second.

## Still open

The first two failures came from sweeps with more faults.

- `relay-with-lossy-parents.yaml`: a relay's links to its parents lose 35% in long bursts and pass no datagram over 300 bytes. Heartbeats return before a failover ends, so viewers stay.
- `partition-at-replacement.yaml`: if a partition starts within milliseconds of a core's replacement, the new core may not learn of it until the partition ends.
- A step of the class clock loses the frames in flight, about 70 ms.
- A cap that falls below 200 kbit/s in front of a queue of 1.5 s fills that queue before any feedback. The teacher is then late for just over 5 s.

## Faults of the checks and the generator

| Failure | Cause | Change |
|---|---|---|
| `inconsistent_snapshots`, 2% of seeds | An event that clients got only within snapshots ended the audit's replay | A reader that no fault hits supplies floor control's log. Any applied event that differs from it now fails too |
| `lost_events`, unanswered hands and quiz answers | The client left during a fault | Late is not lost. Clients that stay are judged by the convergence rows |
| `unconverged_delay`, 15% of seeds | The loss meter remembers a loss for 30 to 40 s on a link with few packets, and the delay stays at 900 ms. That meets T4, but not its Goal | The row needs a link that has been clean for a minute. The meter's memory remains |
| `unconverged_stage` | The phase leads the applied events by the playout delay | A phase that has just changed is not judged |
| Video missing at the end, on lossy links | T2 allows freezes of 2 to 10% of the time there | A pooled share with those limits. Clean links are judged in every run |
| Board missing on a narrow link | Bursts of large strokes made boards that it cannot carry in 14 s | The quiet end grows with the board |
| `quiz_histogram_errors` | An answer that waited for a quorum counts, but not in the revealed results | Allowed for answers that took over 2 s |
| `quiz_answer_errors` | A suspended client tapped after the reveal, or no node was reachable | Excused |
| `hand_queue_errors` | A slow invitation lowered a hand that was raised after its request | The hand is unknown until the invitation is answered |
| `needless_epoch_changes` | The teacher's link lost 91%, or a fault was older than 10 s | Both explain a change |
| No viewer ever connected | The only relay was to be added on a trigger that never came | Additions have no trigger |
| `converged_video` at a clean viewer | The speaker's link was bad | The row has the limit of the worse link, as T2's rows do |
| `converged_video` of a lossy speaker | One freeze counted as independent failures of five listeners | Lossy rows are judged only on the pooled seeds |
| `unconverged_board` on a full link | The generator assumed 3 bytes a point, and one spare rate for all links and lessons | 5 bytes, and each client's own link less its voices and strokes |
| `unconverged_audio` with two teacher sessions | The viewer heard the replaced session before floor control could order them, as the targets allow | Excused if it played that session on time, until 6 s after a fault of a core or floor node |
| `unconverged_audio` 8 s into a drain | The node exited with children | The forced exit is a fault, like a kill |
| `broken_references` after 30 s without the teacher | The checker had forgotten the track that another parent's cache continued | It keeps the references |

`unconverged_delay` allows 650 ms where T4's Must is 1 s and its Goal 500 ms. A failover can leave a viewer on a relay that is 100 ms of round trip further
away, which adds 50 ms to a frame and 100 ms to its repair.

## Runs

| Commit | Seeds | Failed |
|---|---|---|
| 6440312 | 4,000 from 20,000,000 | 2: `stroke-burst-on-narrow-uplink`, `snapshot-from-new-core` |
| 9b81b61 | 5,000 from 50,000,000 | 2: `handshakes-after-outage`, and seed 50002548 with `quiz_histogram_errors` |
| 1b72b51 | 1,500 from 60,700,000 | 1: `catch-up-beside-video` |
| f3133cc | 5,000 from 80,000,000 | 2: `rewind-before-first-audio`, in which pictures were shown twice; and 80003670, still open, in which the teacher's address changes during a restart and a viewer is silent for 8.6 s |
