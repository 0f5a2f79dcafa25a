# Lag that feeds itself

**Problem.** When 8,000 viewers of `relay-loss.yaml` moved to their standbys, the generators stayed over a second late for 7 s or more.
[generator-cost.md](generator-cost.md#a-second-attempt) lists those runs.

## A packet could arrive before its read

The link model gave every packet of one poll the time of the poll's first read. Viewers run between those reads, so a slow or stalled loop shortened the later packets' delay.
Lag could thus improve a figure, and earlier runs with a late generator may have gained from that. Each read now has its own time (`TestStallWithinAPollMakesNoPacketEarlier`).

## Viewers took the lag for a dead relay

A batched viewer runs its timers with their exact times, however late the loop is. It therefore lived through the time in which its packets lay unread as a silence of its relay.
It pinged, subscribed to its standby and dialed further relays, and that work made the loop later still. A stalled phone does none of this, because it reads its socket when it resumes.

A viewer's clock now stays within 40 ms of the last time that its sockets were read or found empty. Before a datagram that was read later than that, it only plays. The datagram arrives
no earlier than before, and a loop that is on time makes the same calls as before.

Both versions ran side by side on the same three CPUs of a shared machine, once in each row (measured). The figures are before and after.

| Viewers in each | Cause of the lag | Largest lag, ms | Teacher's audio on time, clean links | Generators' peak MB |
|---|---|---|---|---|
| 480 | Their relay dies | 202, 143 | 100, 100% | 348, 354 |
| 540 | The same | 2,076, 389 | 88.4, 99.98% | 550, 350 |
| 600 | The same | 1,513, 1,135 | 94.0, 97.5% | 537, 461 |
| 250 | One of two generators stops for 150 to 250 ms, again and again | 275, 269 | 100, 99.999% | 286, 284 |
| 250 | The same for 300 to 450 ms | 1,394, 902 | 99.5, 99.8% | 298, 295 |

It helps at the edge of overload, and adds no capacity. It has not been compared at full size. While a loop is that late, its viewers send fewer pings and acknowledgements,
and can notice a relay that is really dead later.

**What remains.** Packets that are read late enter the link's queue together and overflow it. The incomplete blocks and held packets then double a viewer's live memory.
Lengthening the queue by the lag was tried and dropped: in three pairs, the largest lag was 343, 665 and 816 ms against 409, 518 and 576.
Teachers and volunteers are not batched, and still see a stall as silence.

## Kernel receive times

A packet now enters its modelled link at the time of `SO_TIMESTAMPNS`, and arrives at the later of the model's time and its read. A stall then changes neither which packets the
link drops nor the queue that the relay measures, and it makes no packet earlier (`TestStallWithReceiveTimesOnlyDelaysPacketsUntilTheirRead`). The sockets of one link are read in turn,
so a packet enters no earlier than the link's previous one.

These runs of `relay-load.yaml` with 400 viewers stopped the whole generator for 250 ms every 1.7 s, on seeds 901 to 903 (measured, on a shared machine).

| | Teacher's video frozen: fair / poor / bad, % in the mean | Failed rows over all classes, reported ones included |
|---|---|---|
| No stall | 0.15 / 0.43 / 1.1 | 2, 1, 1 |
| Stalls, `35f0f1e9` | 0.94 / 3.3 / 4.4 | 13, 14, 16 |
| Stalls, kernel receive times | 0.32 / 0.84 / 2.0 | 10, 10, 12 |

Fewer rows recover than the prototype's 62 against 10, probably because these stalls also stop the teacher and the speakers, whose frames are then late for real.
