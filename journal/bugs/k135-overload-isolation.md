# K135: a late relay collapsed, and took other classes' audio

**Found by** [full-size runs](../measurements/surge-runs.md) of `overload.yaml`, and [reproduced](../decisions/full-relays.md#a-collapse-that-fed-itself) with a process that takes a third of a relay's CPU.

**Causes and fixes.**

| Cause | Fix | Test |
|---|---|---|
| All viewers shared one timer wheel, so a class of 150 was as late as the class of 4,600 beside it | The smallest classes, up to a quarter of the served viewers, have a wheel that is served first | `TestLateWorkerKeepsItsLagInTheLargeClass` |
| The loop added a turn's busy time only at its end. A measurement within a long turn saw idle time, and the excess afterward was clipped. A relay that was 400 ms late reported up to 36%, and so suspended nobody for 18 s and went on admitting | The measurement includes the current turn | `TestLongTurnIsNoIdleTime` |
| Clients answered lag with more datagrams | No trial at a full relay while an overloaded primary works. A waiting client reports no change of its delay and repeats no acknowledgement. On a clean link, an overloaded relay's overdue answer causes one ping a second, not five | None of their own |
| After a crowd on shared CPUs, 20 videos started a second for as long as any was deferred | The rate doubles every 400 ms | `TestVideoOfACrowdReturnsWithinFiveSecondsOnFullCPUs` |

**Measured** with `experiments/relays-lose-a-third-of-their-cpu.yaml` on real processes. Each row is one run on six CPUs of a busy machine, and adds to the one before.
Each relay had about 2,800 connections on 0.3 CPUs, which is a heavier load than `overload.yaml`.

| Change | Other class's audio: clean, fair, poor, bad | Large class's admitted viewers, clean |
|---|---|---|
| None | 84.0, 86.3, 91.2, 85.8% | 65% |
| Wheels for small classes and for newcomers | 99.0, 99.4, 97.4, 96.7% | 57% |
| Busy time | 99.6, 99.0, 98.3, 97.2% | 67% |
| No wheel for newcomers; no futile trial or report of the delay | 99.8, 99.6, 98.8, 98.7% | 70% |
| Fewer pings, acknowledgements and sends of events | **Meets T1, meets T1, 99.7, 99.2%** | 61% |

**The large class gained nothing.** Its audio counts the suspended viewers. In the last run a relay served 900 viewers before the loss and 250 after it, with a lag under 60 ms from 6 s on.
Its 1,500 waiting students sent more datagrams than the served ones, about two a second each, because they now [get events](k144-waiting-students.md). Before that it was 0.5.

**What is out of reach in that run.** 4,600 joins in 32 s, with two handshakes of 2 ms each, need 0.58 CPUs. Both relays together had about 0.5 after the loss. So a fifth of the joiners waited for over 10 s without a connection.
Likewise, a relay that has no idle time and loses a third of its CPU time cannot keep all of its viewers, once longer ticks have used up their playout delay.
Simulated with 420 viewers and relays slowed 20 times, two full relays lose a third without a failed row, before and after this change. `full-relays-lose-cpu-time.yaml` takes 60%, and is the expected failure.

**Failed attempt: a third wheel for newcomers,** served last once the residents are 80 ms late. In the failover of three times the capacity, the resident played 1,422 of 1,577 frames,
against 1,547 at the last release. In a simulated failover of 480 viewers, the other class fell from 98 to 68%. Newcomers who get no answer repeat their subscriptions, and reading those took the time.
A slowed simulated relay exaggerates that, because its batches keep their size and last 100 ms and more. So the simulator also shows no gain from the small classes' wheel: 83 to 86% in that failover, in which the relay's own input stalls.

**Still open, as K56.** That failover, and mass reconnects beyond a relay's capacity. A joiner of a small class waits in the same line as the large class's.

**A carrier's outage.** The small classes' wheel is meant for its lag too. A tenth of `carrier-outage.yaml` shows no loss in the simulator, before or after, with relays slowed 10 or 15 times. The full size has not run again.

**Cost.** A large class has up to a third more lag than before. No full-size scenario has run with these changes, and the faster return of video may cost audio in `cold-reconnect.yaml` on full CPUs.

## The safety rows of the large runs

Saturated relays reproduce `lost_events` in the simulator and on real processes, in two ways. A joiner who gets no connection before it leaves counts every event of the class as lost, and fails T21 or T16 too.
A student who waited got none, which is [fixed](k144-waiting-students.md). Whether either caused the rows of the large runs is unknown, because those kept no trace.
No run here, about 25 simulated and 5 real ones, failed a row of the play rate.

## The load generator

`--local-relays` follows renewals and moves again, so a long run's traffic crosses machines. No run on several machines has tested that.
`--exact-clients` runs every viewer as a real client runs: without batches or `CoalescesFrames`, and failing over when its generator is late. Reports say `batched` otherwise.
Bystanders keep their own event loops, because real devices share no CPU either.
