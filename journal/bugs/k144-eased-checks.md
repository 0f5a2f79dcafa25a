# K144: checks were eased after they had failed

**Found by** a model-run review of every changed test and checker between two releases.

**Cause.** A failed row got an excuse in place of a fix or an expected failure, and reports did not name every excuse.

| Excuse | Now | Test |
|---|---|---|
| A viewer who waits at a full relay is owed no event | Removed with [its fix](k144-waiting-students.md). A joiner is owed every event once it is told to wait | `TestNoWaitAtAFullRelayExcusesMissingEvents` |
| `overdue_events` is no safety row | It is one, so a late generator no longer makes it inconclusive | `TestDrainTellsOverdueEventsFromLostOnes` |
| Revealed counts may lack answers after the next opening | Removed with [its fix](k125-earlier-recounts.md). The report still listed it | `answers-after-the-next-quiz.yaml` |
| Any refused answer of a client that has played nothing | Removed | `late-tap-without-playout.yaml` |
| 70% of a speaker's pictures between bad links | Removed; T2's 90% apply | `TestLessonMeetsItsChecks` |
| Three failover scenarios are judged only on a pool of seeds | Each must also meet every limit in its own run | `TestFailoverScenariosMeetEveryLimitInTheirOwnRun` |
| `promises/` excuses marked gaps in recorded audio in any outage | Only if the outage kills a core (K103), or lists no targets | The planted violation "marked gap in an outage that kills no core" |

**The swarm** prints each seed and row that it waives. It waives recorded audio if a core's process ends beside another fault (K103), and now also recorded audio
and events if every recorder is killed for good. Seeds 47300035 and 52000135 had required a recording of their only, dead recorder. The gap must still be marked.

**Kept, and named in reports.** A hidden page's timeout grows with its size, because a fixed one [fails a page that is still loading](hidden-page-timeout.md).

**Not restored.** The test of a snapshot's encoding still has no goroutine, and `tick_test.go` still sets the wake delay.

**The promise check's network.** Nodes dial a peer's registered address, so addresses on one loopback interface could not identify a link. Each node now has a namespace
with one TUN device, and the check forwards, delays or drops each packet by its two hosts. That also replaced the firewall rules and the policy routing.

**Its workload** now has strokes of several full draws, inserted and deleted pages, `PATCH`, course tokens, an erasure and a bucket. Its faults include flapping links, stalled disks and
a cut-off bucket. The rules `pages`, `replayed-board`, `attendance` and `erasure` are new, each with planted violations. The stalled disks found [K248](k248-promotion-behind-a-stalled-leader.md).

**The promise check** ran twice with the new seed 53101, on four shared CPUs where it needs eight, and passed neither time. Beside a compilation, the nodes starved and lost their quorum,
and `events-before-frames` and `sessions` failed, presumably because the fault log had no such fault. Without it, 30 rules held through 13 faults, and `hand-latency` and `write-latency` were inconclusive.

**Cost.** A run fails a safety row if a viewer who has had audio waits at a full relay until its end, or if events are overdue on an overloaded generator.
Large runs that were inconclusive can now fail.

**Seed 64301** failed the rule `pages`, because the final board had a blank page that nobody had inserted. The workload had skipped that index: its insertion fell between two sessions of the teacher, and was never sent. The next insertion then created it, as any higher index does.
The workload now repeats an insertion that was not sent. The rule is unchanged.
