# K343: Students who left a full relay lacked events

**Found by** a full-size run of `overload.yaml` with seed 64312, which failed T10's `lost_events`, also on clean links, and rows of T21. It kept no trace, so its own cause is unknown.

**Trace.** The scenario ran with 2,100 viewers on real processes, with both relays and five spinning processes on one CPU, and in the simulator with 672 viewers and slowed relays.
A build printed each client that failed the row. Every one had left in the scenario's departure, and a client that leaves early has [no drain](../decisions/lost-events.md). So the row counts an event
that is 2 s late as lost. The checker was not changed. There were three kinds:

| Kind | Age of the oldest missing event | Cause | State |
|---|---|---|---|
| A waiting student, also on a clean link | 2.0 to 3.1 s in the first run | Once the waiting outnumbered the served 2.8 to one, the event tick was 2.04 s. That left no time for transit or a repair | Fixed |
| A served or waiting student, mostly on a lossy link | Up to 8.5 s, and 18 s while the host stole CPU time | The relay had no idle time. It noticed the departures 3 s late, so it most likely read acknowledgements that late too | Open, as K56 |
| A joiner without any connection | The whole class | The relays had no CPU time for its handshake, for up to 35 s. T21 fails too | Open, as K56 |

**Fix.** The event tick is at most 1.02 s (`maxEventTick`).

**Measured.** Students who failed the row in alternating real runs, on a busy machine. The runs vary too much for a ratio.

| Build | Students | Of them, waiting on clean links | Admitted viewers' audio on clean links |
|---|---|---|---|
| Before | 7, 73, 556 | 1, 25, 1 | 78, 72, 54% |
| After | 0, 28, 0 | 0, 2, 0 | 84, 84, 95% |
| Before, while the host stole CPU time | 469, 509 | 30, 8 | 73, 70% |
| After, likewise | 505, 273, 573, 327 | 9, 14, 4, 16 | 68, 83, 62, 63% |

The counts over 100 were mostly of the third kind, and the 28 of the second. So the fix does not help a relay that has collapsed, and may cost it audio.

**Cost.** At that ratio, a waiting student on a clean link takes two sends in 2 s in place of one, while the teacher writes.

**Test.** `TestWaitingStudentsGetEventsInTimeAlthoughTheyOutnumberTheServed`: 2.1 s before, and 1.2 s now.

## A relay that admitted nobody after its viewers had left

An earlier test saw that for 33 s. In the simulator, a relay that had lost half of its CPU time served at most one student for 15 s, while the handshakes of joiners and its list left it at most 10% of idle time.
It admitted within 3 s of having more. With all of its CPU time, the same relay refilled the slots. That is the [rule for admission](../decisions/full-relays.md#slots-that-become-free), and part of K56. Nothing was changed,
and the original case did not run again.

## Runs at full size

Every run on real processes is listed. *Lost* is T10's `lost_events`, a safety row, of about 8 million events in `overload.yaml`. The host took CPU time during most of the runs of `2c80caa6` on 30 CPUs.

| Commit | Scenario | Seeds | Result |
|---|---|---|---|
| `90ece88a`, 32 CPUs | `lesson.yaml`, `recording.yaml` | 64311 to 64313 | All pass |
| | `cold-reconnect.yaml`, `carrier-outage.yaml` | 64311, 64312 | All pass |
| | `hand-raise-storm.yaml` | 64311 to 64313 | None passes: T5 twice, T1 once |
| | `relay-loss.yaml` | 64311 to 64313 | One passes. Two fail T13 |
| | `overload.yaml` | 64311, 64312 | One passes. One fails T10 and T21 |
| `2c80caa6`, 30 CPUs | `recording.yaml` | 74411 to 74413 | One passes. Two fail only `slides_per_page_turn`, which is K59. Repeated for comparison, 74411 failed that on `90ece88a`, and passed here |
| | `lesson.yaml` | 74411 | Inconclusive, with 2% late timers |
| | `hand-raise-storm.yaml` | 74411 | Fails 275 rows, with 240,000 lost and T8's `hand_answer_errors`. The generator fell short. Not traced |
| | `relay-loss.yaml` | 74411 | Fails, with 70 lost and 62% late timers |
| | `overload.yaml` | 74411, 74412 | Both fail, with 4.4 and 1.6 million lost, and 37 and 15% late timers |

To tell the host from a regression, `overload.yaml` then ran with seed 74411 on 20 CPUs, in this order. All five runs failed, with 25 to 37 rows.

| Build | Lost | Late timers |
|---|---|---|
| `90ece88a` | 96 | 0.8% |
| `2c80caa6` | 315,000 | 0.2% |
| `90ece88a` | 6,834 | 1.3% |
| `2c80caa6` | 0 | 0.05% |
| The same with the event tick of 2.04 s | 258,000 | Not noted |

So the large losses do not need the shorter tick, and the scaled runs above had them before it. Their size fits joiners who never connect. **A regression from another change after `90ece88a` is not ruled out.**

The simulator shows none. `overload.yaml` ran with 672 viewers and the seeds 84001 to 84012, pooled:

| `relay_slowdown` | Build | Lost | Teacher's audio on clean links | `served_or_told_p99` on clean links |
|---|---|---|---|---|
| 25 | `90ece88a` | 70,757 | 97.1% | 27.6 s |
| | `1cc8e2ae` | 68,143 | 96.9% | 27.6 s |
| 18 | Both | 0 | 100% | Passes |

So both builds collapse at the same load, and 28% less load loses nothing. The simulator cannot show a change in CPU time.
