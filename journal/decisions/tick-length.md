# The length of a viewer's tick

**Problem.** A send costs about 6 µs plus 0.6 µs per datagram, and a visit to a viewer finds its state outside the
caches. Each send to a lossy viewer also causes an acknowledgement. The first ticks, 50 ms for clean viewers and
20 ms for lossy ones, were guesses.

Simulated: 100 viewers for 30 s, a third of them clean, four seeds for each row.

| Ticks, clean / lossy | Teacher audio on time, poor / bad, % | Teacher video frozen, fair / poor / bad, % | Delay p99, clean | Bytes per media byte, clean / bad |
|---|---|---|---|---|
| 50 / 20 ms | 99.948 / 99.916 | 1.0 / 2.8 / 3.9 | 470 ms | 1.14 / 2.23 |
| 75 / 30 ms | 99.949 / 99.888 | 0.9 / 2.9 / 4.4 | 477 ms | 1.14 / 2.20 |
| 100 / 40 ms | 99.950 / 99.891 | 1.4 / 2.3 / 3.8 | 495 ms | 1.14 / 2.21 |

The guess that short ticks protect lossy viewers from bursts hardly shows: a burst lasts 80 ms on average, so it takes
a whole send at either length, and 900 ms leave time for repair. The 0.03 points of audio on bad links may be real;
four seeds cannot tell. Frozen video of speakers on bad links varied from 37% to 90% without an order, and is not judged here.

**Chosen: 80 / 40 ms.** At 100 ms the clean delay is at its goal of 500 ms, and one lost send would make a heartbeat
200 ms old, which starts the standby. A send is now 60% larger on clean links: 13 KB of the top layer, which is 52 ms of a
2 Mbit/s link.

Measured by itself, with 700 clean viewers on six relays for 16 s, the relays took 7.5, 7.7 and 8.6 CPU seconds instead
of 8.0, 8.3 and 9.3. About half of that time does not depend on the viewers. The lossy tick's gain was not measured by itself.

Viewers used to take the tick's milliseconds in turn, so a relay built up to 80 different blocks from the same frames. They
now take it in groups of 64. That was measured only together with the fix of the collapse in [wake-ups.md](wake-ups.md).

## A tick for each viewer

Visits, sends and acknowledgements were over half of a relay's time on the reference mix, so `fanout/tick.go` now chooses from the path.

| Path | Tick | Why it is safe |
|---|---|---|
| Clean, and video takes at most 35% of it | 120 ms | A batch is still limited to 70 ms of the link. A repair or the rest of a keyframe goes within 40 ms |
| The same, while the worker is saturated | 180 ms | Below the client's timeout of 280 ms, but one lost heartbeat starts the standby |
| Other clean paths | 80 ms | |
| Loss below 20%, playing at 800 ms or later | 80 ms, with half of the acknowledgements | Such a link needs few repair rounds |
| Other lossy paths, lossy standbys, pending answers | 40 ms | |

A header flag announces a long tick, and only those viewers wait 280 instead of 200 ms for a heartbeat.

| Change | Gain, measured | Cost, simulated |
|---|---|---|
| 120 ms | 9% on `peers.yaml`; 2 ± 2% on the mix | `lesson.yaml`, 10 seeds: clean delay p99 504 to 503 ms, a bad speaker's video at clean listeners 96.8 to 96.9%. `relay-loss.yaml`, 8 seeds: that video 94.6 to 94.2%, video back after 391 instead of 340 ms, no clean audio lost |
| 80 ms at moderate loss | The mix's ratio to `278ff43` fell from 0.83 to 0.78, six pairs each | `bench.yaml`, 12 seeds, fair / poor: teacher's audio 99.998 / 99.996 to 99.996 / 99.995%, frozen 0.28 / 0.93 to 0.36 / 1.05%, displaced poor viewers 100 to 99.987%, bytes +0.2 / +0.8% |
| 180 ms | Not separable from the machine's noise; 9% estimated from the visits | Measured at saturation: clean delay p99 about 540 instead of 500 ms |

Rejected: fewer acknowledgements on every lossy link, which cost 1.8% of the bytes on bad links, whose rows have no margin. Not built: lazy acknowledgements every 370 ms,
because two lost ones would then look like an absent peer.

The longer tick exposed a fault: a switch to a lower layer dropped the old layer's frames before a keyframe of the same tick.

## Fewer phases

Each group of 64 viewers had a phase of its own on a grid of 10 ms. So a worker with 1,000 viewers built each rendition's blocks and parity four times for every 40 ms, and
every wake-up sent with cold caches. The first 600 subscribers now use a grid of 40 ms, and the next 600 one of 20. A worker's bursts are then as long as they were with 2,400 viewers.
Measured side by side on `relay-load.yaml`: 1.5% less with 1,000 viewers (12 pairs), and 3.3% with 300 (6 pairs).

## Longer ticks for more viewers

On fresh seeds the mix took 0.83 of the release's time, not 0.80. The sixth of the viewers with a tick of 40 ms took a third of it, and those at 80 ms sent 1.5 acknowledgements a tick.
Simulated on `bench.yaml` with 80 viewers, most of them lossy, seeds 3100 to 3123. Each row adds to the one above; values are fair / poor / bad.

| | Video frozen, % | Displaced poor viewers' audio, % | Clean delay p99, ms | Bytes per media byte, poor / bad |
|---|---|---|---|---|
| Before | 0.45 / 1.00 / 2.21 | 99.998 | 545 | 1.78 / 2.40 |
| 80 ms up to 26% loss, not 20; 120 ms up to half of a clean path, not 35% | 0.43 / 1.15 / 2.38 | 99.996 | 549 | 1.80 / 2.42 |
| Acknowledgements 66 ms apart at 80 ms, not 44 | 0.41 / 1.18 / 2.29 | 99.995 | 548 | 1.82 / 2.43 |

The lossy links' changes are kept, with a limit of 25%. They add about 0.3% to the mix's egress. The clean paths' change is not: with it, `cap-cut-deep-queue.yaml` missed T1.
