# K60, in part: the checker excused more than the targets do

Found by an independent, model-run review of the checks. Most of these exemptions had followed a failure, and outlived its fix.

**Removed.**

- The playout delay was subtracted from a speaker's resumption, and a picture that was frozen at a fault never had to resume.
- A viewer could stay with a replaced teacher throughout any fault of a core or floor node.
- A link between nodes counted as dead from 5% loss, or with any cap. It now has a client's limits, and needs 400 kbit/s.
- A timely quiz answer could be refused while only the teacher's link was down (`TestOutageOfTheTeachersLinkExcusesNoQuizAnswer`).
- Single tests omitted `resumed_hand_answer_p99` and the replica's heap, or allowed 5% of freezes and a clean join of 1.5 s.

**Test.** The checker's planted hole is 0.3 s again, and `TestVideoMustResumeEvenIfItWasFrozenBeforeTheFault` plants the freeze. Without the exemptions,
the simulator's tests and swarm seeds 61000000 to 61000799 pass.

**Cost.** A user's scenario that relied on one of them now fails.

**Undone.** Simulated students drop the taps that were planned while they were connecting or suspended. Without that, they make them all in one instant,
and are [rightly refused](hand-backlog.md).

**The others.** A second independent, model-run review judged them against the targets, by reading.

| Verdict | Exemption |
|---|---|
| Granted by the targets | Any fault explains an epoch. Restamped events. The converged delay of 650 ms. Insufficient rows. A cold cohort is owed only audio. Pooled final video |
| The strict form would fail a correct system | Holes in the play rate. A hand during an unanswered invitation. A leaving client. A phone's one rise in delay. T19's shares just after a fault. A tap that reached no node before the reveal |

**Removed or narrowed after that review.**

| Where | Now | Test |
|---|---|---|
| Checker | T2, T3 and T8 hold in a further window, from 3 s after a fault of T15 | `TestVideoIsEnforcedFromThreeSecondsAfterAFault` |
| Checker | A lossless link between nodes is alive up to 200 ms | The swarm |
| Simulator | No speaker plays after its release on clean links without a fault | `TestNoSpeakerPlaysAfterItsReleaseWithoutAFault` |
| Swarm | A floor kill is combined with restarts, within a minority | `TestFloorKillAndRestartAreCombinedWithinAMinority` |
| Swarm | A request that a client rejects fails the case | The swarm |
| `promises/` | Joins and handoffs count throughout a tolerated fault or a loss of the quorum. Bans count from 3.5 s after its start, and the stage's delay from 6.5 s. With a quorum, so do hands from 3.5 s. Lossy students' requests are timed | `TestToleratedFaultAndLossyLinkExcuseNoViolation` |

With these rules, every promise held in a run of 6 minutes with 30 students and 28 faults (seed 41).

**The excuses that remain,** beside those of the first table:

| Where | Excuse | Why |
|---|---|---|
| Checker, `promises/` | The safety row allows a released speaker 1.5 s | It is the product's rule, K63, which has an expected failure |
| Checker | Other links are dead above 120 ms, and all below an MTU of 1,280 | The oracle judges each link alone, and three slower hops exceed T1's second. Datagrams need that MTU |
| Checker | There is no further window while the windows of two faults overlap | The other fault can replace the same targets. The whole run's rows still count those samples |
| Swarm | No floor kill while half or more of the floor nodes are killed or restarted | K61, which has an expected failure |
| Swarm | Requests that a full outbox rejects | The strict form fails a correct system: seed 71000248 draws 60 strokes a second through 21 s without a quorum |
| Swarm | The times of T11 to T15 | Not tried. Its links and media exceed the reference workload, on which K54 and K56 already miss them |
| `promises/` | Bystanders share the first 3.5 or 6.5 s of a fault | The rules do not work out which clients a fault has hit |
| `promises/` | Lossy students' stage delay and handoffs | Their limits need the excuses and the recovery rule that only the simulator's checker has |
| `promises/` | `audio-only` and worse faults waive video, speakers, joins, hands, bans and the stage's delay. `any-path` and worse also waive handoffs, writes and quiz refusals | The fault log does not say when such a fault leaves a quorum, or which paths |
| `promises/` | A joiner is owed only its first audio for 3 or 5 s | Not tried |

## Pooled seeds in the simulator's tests

For a while, a test pooled eight seeds only after its first had missed a share. That was a second chance, and is gone: a test now names one seed or eight in advance.
Eight for every test take several times the package's 9 CPU-minutes. One such run failed 14 tests on their further seeds:

| Tests | Rows |
|---|---|
| `node-faults`, `core-replacement`, `region-isolation` | T15's longest waits (K54), and narrow speech at 99.2% |
| `quiz`, `long-lesson` | A bad speaker's speech at 98.8%; a creep of 53 ms |
| Five regression scenarios | Their workload fits only their own seed: no samples, a dead target, or rejected requests |
| `strokes-on-narrow-uplink`, seed 30010563 | One needless epoch change |
| `answer-in-outage-after-clock-step`, 64001567; `answers-after-the-next-quiz`, 58301738 | Every sample of `quiz_answer_errors` is excused |
| `video-off-after-starvation`, 2091635 | One viewer's video had not converged |

## The load generator's audience

It plays speakers and video up to 20 ms later than real clients, and does not fail over while its generator is late. `--exact-clients` removes both differences.
`relay-load.yaml` with 80 viewers passed with and without it, once each on a busy machine. The generator took 6.1 s of CPU time in place of 4.8, although the teacher and the volunteers are exact in both runs.
The generator already misses its CPU target (K56) and limits the large runs, so the flag is not the default. `TestGeneratorsViewerPlaysWhenARealOneDoes` is the expected failure.
