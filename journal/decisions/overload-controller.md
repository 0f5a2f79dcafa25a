# One overload controller

[A later entry](full-relay-feedback.md) changes the minimal service's tick and the rules for handshakes, and has newer results.

## Problem

At four times the viewers that it could give video, a relay of `35f0f1e9` served 530 listeners where audio for 2,560 would have fitted. Two relays at 80% of their capacity
that lost 60% of their CPU time gave 71% of the audio in the next 10 s (`slow-machines.yaml`, measured). Seven signals and 52 constants shed video step by step, while clients
began to search within 400 ms. A viewer without video still cost a third of one with it, and a waiting one almost as much.

## Design

The [manual](../../docs/failover.md#overload) has the steps. These are the reasons.

- **Two measurements.** The *load* is the used share of CPU time or egress, and says how much room there is. It stops at 1, and beyond that the *lag* of the visits says how much is missing.
  A late worker sends larger batches, so a lag of 60 ms is about a third more capacity, and the benchmarks' figures include that. Shedding at a load of 0.9 would have lowered them.
- **A cost model in place of step counts.** Each level has an estimated cost from the class's video rates. The controller sheds or restores a share of the total, and takes it from the costliest class.
  That also skips layers that a teacher does not send, and spares small classes, which were two special rules.
- **A sudden overload goes straight to the minimal service.** The step is in proportion to the lag two periods ahead. Stepping down through the layers costs more than staying, because each starts with up to 2 s of cached frames.
- **The minimal service** sends as rarely as the link's loss allows: each frame gets enough sends within 750 ms for a miss rate of 2 in 10,000. That is every 360 ms on a clean link and every 80 ms on a bad one.
  The header announces it. The client then plays at 900 ms, acknowledges each batch once, reports no change of its delay, and dials no standby.
- **A container's quota** counts as busy time, and scales the estimated cost of a handshake. Within its quota a process waits for nothing, so its loop looked idle.
- **The input queue** is bounded by how long the socket has not been empty, which needs no timestamps. No run here reached that bound, so its gain is not measured.

The three old files had 52 constants. Their successors (`overload.go`, `load.go`, `levels.go`, `video_start.go`, `viewer.go`, `tick.go` and `waiting.go`) have 49 and two cost models, and read about as many inputs,
so the code is **not smaller**. The rules for ticks on each kind of link, for video starts, and for late wake-ups on shared CPUs were kept, because only the full benchmarks could show what removing them costs.

## Results

Measured on 32 steady EPYC CPUs, alternately on `56835185`, the last commit with the old rules, and `8fd7c6aa`'s rules, with the seeds 64101 to 64103. The latter differ from the final ones in the time
constant and the share of a suspension, and precede the window for each connection. The table counts the viewers who heard the teacher on time, from 4 s after the last arrival. Three scenarios ran at once on separate CPUs.

| Scenario | Viewers | Old | New |
|---|---|---|---|
| `slow-machines.yaml`, during the fault | 800 | 770, 650, 727 | **800, 800, 800** |
| Two relays of 0.2 CPUs, twice their capacity | 1,600 | 1,600, 1,600, 1,599 | 1,600, 1,600, 1,600 |
| Three times | 2,400 | 1,568, 1,247, 1,818 | **2,399, 2,399, 2,397** |
| Four times | 3,200 | 1,696, 837, 763 | **2,930, 3,096, 3,074** |
| `overload.yaml`: two relays of one CPU, three times | 16,800 | 4,371, 4,589, 5,064 | **14,038, 11,520, 15,936** |

- `slow-machines.yaml` meets T29 (a) on all three seeds. Its bad links had 99.99, 99.86 and 99.87% during the fault.
  The final code on four shared CPUs passed it with the seeds 64201 and 64202, **and failed with 64203:** 99.6% of all audio was on time during the fault, but 98.6 to 99.5% on lossy links, which the file limits separately.
- The small relays meet T21 at three times. At four times no event was missing, against 0, 402 and 400, but admitted viewers on bad links had 99.28, 99.25 and 99.84%, **which misses T1.**
- **`overload.yaml` misses T21,** although it serves three times as many. A relay of one CPU has 119 µs for each viewer-second there, against 166 at the small relays, whose fixed costs lower their capacity with video.
  That is about what a listener costs. Some waited beyond the 4 s, and in one run the listeners fell from 14,000 to 9,800, which looks like a suspension. One student lacked one event in that run, as did up to four under the old rules.

![On-time listeners against load](overload-goodput.svg)

`experiments/overload-goodput.py` gives each point. The ideal is the most listeners that any run served for 4 s. The hollow points are of the final code, with the seed 6421, on a crowded machine:
400, 800, 2,959 and 1,342 listeners of 400, 800, 4,800 and 8,000 viewers. **At ten times that is 42% of the ideal, against a goal of 90%,** and 98 events were missing.
17% of the generator's timers were late in that run, so the cause is not known. The refused students' checks are the likely one.

## Bundles

Clean listeners share encoded bundles of up to 250 bytes (`feed/bundles.go`), which a session queues and repairs as one item. In one profile each, the work for frames fell from 26% to 19% of the relay's time,
while the kernel's sends rose from 17% to 21%. That is about a tenth of a listener's cost (measured, with 6 to 17% of the CPU time stolen by the host). They came after the table above, and **`overload.yaml` has not run with them.**
Lossy links get none, because the newer frames of a bundle would lose attempts.

## Waiting against refusal

A waiting student must get each event within 2 s. That takes a send and an acknowledgement every second, and 0.4 consent checks, against 3.9 sends for the mean listener. Pings now share both datagrams.
Measured: 1.0 to 1.6 sends a second on a clean link, and up to 3.7 on a lossy one at a tick of 320 ms, since doubled. So waiting costs about **45% of a listener, and a tenth is out of reach.**
A refused student costs one or two checks every 2.5 s at each of two relays, which is about a fifth (estimated).

`experiments/wait-or-refuse.patch` switches between the designs. Measured on a crowded machine, one run each, with 4,800 viewers on the small relays. Between 3 and 18% of the generator's timers were late.

| Design | Listeners | Audio of those admitted | Missing events |
|---|---|---|---|
| Everyone connects and waits | 420 | 27% | 1,060 |
| Refusal once the worker stays 30 ms late | 1,256 | 80% | 13 |
| Refusal as soon as it is full | 1,801 | 98% | 0 |

Refusal is better, because each student who waits takes time from one who was served. But a refused student gets no board, quiz or attendance, and a failover or a loss of CPU time needs a waiting list anyway.
**Chosen:** the list may take the 12% that a full worker keeps in reserve, which is a quarter as many students as it serves. Further ones are refused.
A browser cannot read a refusal, so a client concludes it from a dial that is answered for 6 s without a handshake. No browser has been tried at a refusing relay.

## What failed

All on the small relays with 2,400 viewers and a crowded machine, one run each, unless simulated.

| Attempt | Result |
|---|---|
| Suspending listeners after one tick of lag | A garbage collection under a quota lasts 0.8 s and came every 3.5 s during the joins. Each suspended a quarter to a half of the listeners. The lag is now averaged over 4 s |
| Counting the waiting handshakes as load | The load reached 7, and took seconds to fall after the last arrival |
| Calling a worker full at a load of 88% during a crowd | Handshakes take all idle time, so it stopped at 880 listeners, against 1,500 by the lag |
| Scaling the median time of a handshake by the quota | The median includes throttling. Only 17 handshakes a second started, and 30% of the students never connected. The estimate is now the lowest fifth |
| Letting a joiner dial no second relay while its first dial is queued | A joiner whose relay died in the handshake took 1.3 s (simulated). It now dials the second, and abandons that if it is queued too |
| Restoring video by the measured load alone | A layer costs only from its next keyframe, so egress swung between 50 and 170% of its limit (modelled). The load is now scaled by the planned cost |
| Suspending until the lag ends | Those who wait cause the lag themselves, and one listener of 101 was left (simulated). A fifth now stays |
| The full audio layer | Three voices cost a listener about 200 µs, against 137 with one. Only one of about ten runs at three times passed, with various rules. The low layer's gain was not measured by itself |

## Next

In a profile with two voices, before the bundles, a listener's time was 22% kernel sends, 26% receiving, 8% cache misses, and about 16% work for each frame.

1. Run `overload.yaml` and `overload-four-times.yaml` on steady CPUs. The latter has never run.
2. A clean link could acknowledge every second batch, which is about 5%. The standbys of the first third of the viewers take 7% (both estimated).
3. A handshake costs 1.2 ms and most of the garbage. A collection on a worker's own CPU is the main source of lag.
4. Lossy links could keep their ticks while the worker is late, for T1 at four times.
5. A student who reloads right after leaving the stage can be refused, because the transport does not know the stage.
