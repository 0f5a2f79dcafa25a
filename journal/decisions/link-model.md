# Link model

## Problem

The checks excuse a frame only if its link offered fewer than three *chances*: 20 ms slots in which a packet would have arrived in time. That requires a loss trace that traffic cannot change, that a checker can read afterwards at any time, and that costs no memory per viewer-second. The same trace must drive real packets, several of which leave in the same microsecond.

Only the chosen options were built. The figures for the others are computed.

## Independent loss

| Option | Two copies in one send, at 40% | Verdict |
|---|---|---|
| One random draw per packet from a sequential generator | 16% lose both | Traffic changes the outcome of every later packet, so there is no trace to read |
| One draw per 20 ms slot, shared by its packets | 40% lose both | A burst model in disguise: it makes parity within a send useless, and would mislead the repair design |
| Hash of the send time in microseconds | 40% lose both on an uncapped link | The same defect for a segmented send |
| **Hash of (slot, index of the packet in the slot)** | 16% lose both | Chosen. Index 0 defines the trace |

A sender that uses a slot is thus certain to get one packet through when the trace says so, and may get others through when it does not. That packet is the link's first in the slot, whatever it carries, so a chance is a statement about the link and not about one frame. Measured over 50,000 batches of three, the loss counts are binomial within 0.01.

## Bursts

| Option | Cost | Verdict |
|---|---|---|
| A chain stepped per packet | none | Bursts shorten as the send rate rises; the workload defines them in time |
| Stored burst intervals | 5 bursts/s at 40%: 290 KB per direction and hour | Too much for 400,000 viewers |
| Replaying the chain from time 0 | linear in the time | Too slow for random access |
| Restarting the chain every second | constant | Cuts bursts at the boundaries, which thins the long tail that breaks audio |
| **Uniformization** | measured: 171 ns for a random probe, 67 ns per sequential send | Chosen |

A two-state chain with bad share p and mean burst d equals a process that redraws its state at Poisson instants with mean distance d(1−p). The state at any time is that of the last redraw, and the redraws of each time cell come from a hash of the cell's index, so a query reads 1 to 3 cells on average. It is exact: tests over 2,000 s confirm the share, the 80 ms mean and the exponential tail at 5% and 40%. The bad state loses everything and the good state nothing, which is the hardest reading of the workload; `LossRate` adds loss to the good state.

A probe samples the chain at one instant. A slot in which a burst ends may therefore count as no chance although its end was usable.

## Jitter

Independent jitter per packet, the default of Linux netem, reorders about half of the neighbours in a send. Radio links deliver in order, and such a model would teach loss detection to wait far too long. The model interpolates between random values at least 2 × `Jitter` apart, so the delay never falls faster than time passes, and reordering is a separate, stated share. The values are squares of uniform draws, for a right skew. Both terms are centred, so that the stated round trip is the mean: 60 ms stated measures within 0.5 ms. There is no heavy tail of delay spikes; bursts of loss play that part.

## The numbers that the workload leaves open

These are judgement, not field data.

- **Queue depth, 100 to 400 ms.** A keyframe of the top layer (30 KB) takes 120 ms at 2 Mbit/s, so the shallow end punishes unpaced bursts. The deep end exceeds the stage path's whole budget, so it punishes a sender that fills queues. Queues of seconds and policers are available, but not in the reference draw.
- **Clean caps, 2 to 50 Mbit/s, log-uniform.** Uncapped clean links would hide what batching costs. About 13% of them are under 3 Mbit/s.
- **The cap comes before the loss.** Repair bytes then compete with media for the cap, as on a radio link.
- **The uplink's cap equals the downlink's.** Real uplinks are usually narrower.

## How much the trace excuses

Simulated: 1,000 downlinks per class, 60 s each. Share of start times with fewer than three chances:

| Class | Within 900 ms, independent | bursts | Within 200 ms, independent | bursts |
|---|---|---|---|---|
| clean | 0 | | 0 | |
| fair | 0 | 0.001% | 0.02% | 4.6% |
| poor | 0 | 0.004% | 0.3% | 9.7% |
| bad | 0 | 0.015% | 2.7% | 17.3% |

Almost nothing is excused on the audience path. On the stage path excuses are large, so the figure without excuses matters there.
