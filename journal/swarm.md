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
T1, which asks it of 99.5% of them, and it found faults 7 and 9 below.

**Cost** (measured, AMD EPYC, shared): about 1 CPU-second a seed. The profile is flat: cores 16%, floor nodes 11%, the collector 17%. The command
lowers the collector's share with `GOGC=800`. Most seeds have little video, since bytes cost time and find little.

## The fault that it was built for

On commit `388a442`, with the old selection, 15 of the seeds 1 to 300 failed `path_recovery_violations`. Seeds 2 and 43 shrank to the
isolated region: three regions, three viewers, and one fault, `{action: partition, target: {region: north, select: all}, duration: 4s}`.

To put the fault back: `git apply journal/experiments/isolated-region.patch`, then `classroom-bench swarm --seeds 100`. Seeds 2 and 4 fail, and
seed 2 shrinks to the same file. The first attempt only made the selection ignore the heartbeats' end-to-end fields, and all 100 seeds passed: the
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

The table is compiled from those files, so it lacks faults that were fixed with another kind of test.

## Still open

On commit `dd1c141`, 4,976 of the 5,000 unused seeds from 9,000,000 pass (simulated). None of the failures is diagnosed.

| Row | Seeds | Example |
|---|---|---|
| `unconverged_audio` | 9 | 9000136 |
| `converged_video` | 8 | 9000367 |
| `path_recovery_violations` | 5 | 9000116 |
| `unconverged_board` | 1 | 9002472 |
| `hand_queue_errors`, for a student who was paused just after an invitation | 1 | 9002853 |
| `observed_rate_violations`, in a seed that also fails T19 | 1 | 9004549 |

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
