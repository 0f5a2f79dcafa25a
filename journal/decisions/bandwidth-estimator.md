# Bandwidth estimator

## Problem

The sender must find a phone's cap while 5 to 40% of packets are lost for no reason of its own, choose a layer
three times larger than the current one without flooding the link to test it, and keep the queue short, because
every millisecond in it is missing from repair. It runs for every viewer of a relay, so it must cost almost nothing.

All figures are simulated unless marked.

## The estimators compared

The method and links are those of [repair](repair.md): 30% loss, a cap of 700 kbit/s or none. Cells are the
teacher's audio on time, video frozen (both in percent), and IP bytes per media byte played.

| Estimator | Independent | Bursts | Independent, capped | Bursts, capped |
|---|---|---|---|---|
| None: always the best layer | 100, 0, 1.74 | 99.98, 0.5, 2.15 | 96.97, 74, 34 | 95.33, 79, 38 |
| Loss-based: lower above 10% loss, raise below 2% | 99.50, 89, 2.87 | 98.50, 90, 3.14 | 99.29, 91, 3.06 | 98.20, 90, 3.21 |
| **Queue model with arrival times (chosen)** | 100, 0, 1.72 | 99.98, 0.3, 2.14 | 99.998, 0.4, 2.12 | 99.97, 8.7, 2.73 |

## How it got there

**1. Open loop (commit 1f82ed0).** The sender models one queue that drains at the estimate. The bytes of a busy
period, divided by the time until its last packet arrived, are a lower bound of the capacity that jitter can only
lower. So keyframes are probes, and no padding is needed. The estimate fell when delay grew.

Video was frozen 5.7, 17 and 33% of the time on fair, poor and bad links. An estimate 6% too high kept the real
queue full without any *growth* of delay, and the model knew nothing of it.

**2. Closed loop (d6caf5c).** When every packet of 100 ms is later than predicted, the excess is added to the
modelled queue, so the sender pauses until the real one has drained. Together with shorter queue limits and
repeated arrival times in acknowledgements, freezes fell to 0.8, 2.6 and 3.6%.

**3. The base delay of a new connection.** At a handoff the core's connection starts behind the relay's queue,
takes that queue for distance, and keeps it full: one clean listener had 135 ms of it for
seconds. Tried:

| Attempt | Result |
|---|---|
| Start with 100 ms in the modelled queue | Fixed clean links. On lossy ones the fictitious queue read as spare capacity |
| Pace at 95% so that any queue drains | Built together with that, and not measured alone. Only the stage keeps it, at 88% |
| Hold video for 120 ms | Works, but students' video then fell behind during the catch-up |
| **Bound the base delay by the acknowledgements' delay, using the class clock** | Kept. The client already knows class time from its relay, so both one-way delays are measurable at once |
| **Pause for 50 ms after 1.5 s of saturation** | Kept, for connections without that knowledge |

**4. Loss at a full queue (2a96a3a).** `scenarios/hard-links.yaml` showed what the reference links had hidden.
On a cap of 100 kbit/s, only 41% of the teacher's audio was on time. The handshakes filled the queue, its drops
were learned as 60% random loss, redundancy rose, and dividing the delivered rate by 1 - loss *raised* the estimate.

| Change, in order | Audio on time at 100 kbit/s |
|---|---|
| Before | 41% |
| Forget the loss that preceded a detected overflow; detect batches that lose most but not all packets | 83% |
| Start at 150 kbit/s, and require the spacing of arrivals to confirm a sample | 78% |
| Bound the estimate by the spacing of neighbours in a batch, and drop the growth rule below | 95% |
| Dial the standby relay a few seconds after the first, not together | 99.46% |
| Start at 96 kbit/s; no video below 100 kbit/s of budget; a later failover on narrow links | 99.83% |
| Start at 500 kbit/s again, but hold video until a probe has shown the path (kept) | 99.53% |

The last step gave back some of the gain. A start at 96 kbit/s slowed every publisher and every lossy path, and
failed the tests of delivery under 40% loss. The remaining losses are mostly in the first seconds, so the
target of 99.9% is missed in a run of 45 s.

## Wrong guesses

- **Growing by 2 to 4% while the real queue is shorter than the modelled one.** It was meant to escape a low
  estimate under a backlog. It gained nothing on the reference links (frozen 3.3% against 3.2% without), and fed
  the collapse above. Returning toward the highest proved rate, and letting two shards leave together every
  200 ms, do the job.
- **Integrating the share of bytes lost above 68% over time** as the test for overflow. Bursts triggered it, and
  speakers' audio on bad links fell from 99.4% to 98.6%.
- **Calling any queue that lasts a second another flow's.** The sender's own 35 ms counted, halved its rate and
  doubled the freezes on fair links. The threshold is now 70 ms.
- **Treating 3% loss in the first packets as a lossy link.** Three early losses sent a clean viewer to the longest
  delay. The threshold is now five standard deviations above 1%.

## Policers, deep queues and other flows

`scenarios/hard-links.yaml`, 12 seeds, at 2a96a3a:

| Link | Audio on time | Video frozen | Best layer served |
|---|---|---|---|
| 800 kbit/s with a queue of 3 s | 100% | 0% | 98% |
| Policer of 800 kbit/s | 100% | 0.6% | 86% |
| The same, at 15 to 25% loss | 99.99% | 5.0% | 97% |
| 400 kbit/s for 10 s, otherwise wide | 100% | 3.4% | 97%, back up within 4.5 s |
| 3 Mbit/s beside one Reno flow | 99.996% | 4.2% | 76% |

A policer causes no delay. It shows as batches whose first packet arrives and whose last does not, which random
loss produces as often as the reverse. Beside a loss-based flow, a delay-based sender starves: it fell to 56 kbit/s.
Once a queue outlasts its pauses, it takes half of the rate that the spacing of arrivals shows.

Measured behind a real kernel token bucket, before the last changes: its bursts inflated the estimate, and the viewer
kept trying a layer that did not fit. After the third step down, a step up now waits whatever the estimate says.
That has not been measured again. No real cellular or Wi-Fi link has been measured; both deliver in aggregates, which is
why the spacing of arrivals only ever lowers the estimate.

## Other senders' bursts

After a burst of loss, a viewer asks its standby for audio, and two senders fill one queue. The first took that for a competing flow, halved its rate
for 4 s or more, and passed the halved rate to the next connection, which halved it again. One viewer fell to 156 kbit/s and lacked events at the end of a run.

| Change | Effect |
|---|---|
| The standby sends the speakers only once it alone is heard, and drops its queue when released | Teacher frozen on bad links 5.8% to 2.8%; queue drops per viewer 22 to 5 |
| Copies of the teacher's audio and of events outrank the speakers' first copies, so a low estimate cannot starve them | Teacher audio lost on narrow bad links 0.053% to 0.036%, speakers' 0.60% to 0.74% |
| Competition needs 1.5 s of observed queue and lasts as long again; the first overloads leave 80% | Time spent competing on reference links 3.2, 2.5, 3.7% to 1.5, 0.3, 2.1% |
| An overflowing queue lowers the estimate by at most half, and the reported capacity leaves out passing reductions | Not measured alone |
| The spacing of arrivals is averaged over 200 ms of gaps, not 7 pairs. Jitter stretches a whole batch, and had cut 4.3 Mbit/s to 2.6 | The lowest estimate in 30 s is over 0.7 of the cap, against 0.6. Alone it followed a falling cap too slowly, so four slow pairs now replace the mean |
| Loss is averaged over at least 2 and 12 s. At 500 packets a second, one burst had read as 58% loss | Teacher and students frozen 8.8, 8.6% to 8.2, 7.9% on poor links, near the noise |
| A batch whose start is lost and whose end arrives counts against an overflow | Removed a false policer (4.4 Mbit/s read as 227 kbit/s); no change behind real policers |
| The estimate rises by 10% a window while it holds data back and no queue shows | An uplink of 1.8 Mbit/s had stayed at 500 kbit/s, because single shards form no batch |

The last is the rule that failed before. It now needs a backlog, and the spacing of arrivals bounds it.

Pacing the standby at a quarter of the link cut the remaining drops from 8.8 to 5.5 per viewer. It was not kept, because it would slow a real failover.
Trials still cause about a third of the teacher's audio that bad links lose, 0.005% of the frames.

## Joining on a cap that fits only audio

Nearly all loss was in the first seconds. Teacher audio lost in 45 s, in percent, on 100 kbit/s clean and 160 kbit/s at 15 to 25% loss:

| Change, in order | Clean | Lossy |
|---|---|---|
| Before | 0.59 | 0.31 |
| The clock steps forward once a report proves it early. The first report had waited 250 ms in the queue, so playout was 125 ms later than it believed | 0.34 | 0.30 |
| When the spacing of arrivals lowers the estimate, the modelled queue is recomputed at the new rate | 0.14 | 0.22 |
| No pages until the path is measured, and data counts as probe padding | 0.056 | 0.14 |
| Pages get a twentieth, not a third, of a link that audio fills | 0.030 | 0.098 |

In runs of 14 s, which weigh the join three times as much:

| Change, in order | Clean | Lossy |
|---|---|---|
| Repeated probes of 400 bytes, not 1,160 (alone, in 25 s: 0.147 to 0.028 clean) | 0.13 | 0.36 |
| No video starts below 250 kbit/s | 0.13 | 0.26 |
| Pace at 200 kbit/s until measured. 140 gave 0.004 and 0.18, but cost the reference's bad links 0.013 points | 0.004 | 0.21 |

Delaying the standby's handshake on narrow links changed nothing.

## A cap that falls, and one minimum

`cap-cut.yaml` lowers clean links to 150 kbit/s. Five detectors wrote one estimate, each with its own brakes against false alarms, so it took 1.3 s to come down
from 7.6 Mbit/s, and 0.26% of the teacher's audio was lost. Now each detector sets a bound that expires and doubles away, and one function takes the minimum. A false
alarm then costs only its expiry, so a bound can be as low as the evidence says.

| Change, in order | Effect |
|---|---|
| Starting point, with the new [repair rule](repair.md#one-rule-in-place-of-four-modes) | Teacher lost in `cap-cut`: 0.48% |
| An overload bounds the rate by what passed, leaving out the longest gap, which may be a burst | 0.11% |
| A collapse discards the spacing of arrivals, and a queue is another flow's only if that spacing shows room | 0%. The sender had taken its own audio for a competitor, and half of the old rate for its share |
| Above 40% passed, the bound is at least 85% of the peak | A second parent's burst had halved the rate for 0.8 s, in which speakers starved on an idle link. Speakers lost on narrow, bad links: 1.41 to 1.16% |
| The peak decays toward the spacing of arrivals | As a maximum of noisy samples it had read 800 kbit/s as 880, which is wide. `narrow-phone-video` frozen: 16.7 to 15.2% |
| Waiting audio, events or pages raise the peak too, and outlive a stale spacing; one pair refutes no proved rate | One reordered packet had cut 1.6 Mbit/s to 160 kbit/s, at which no pair formed again. Speakers lost on wide, bad links: 0.22 to 0.009%, all from one listener |
| The peak grows only after a window whose losses are random | Behind a queue that had always been full, 160 kbit/s had grown to 1,480. Teacher lost at that cap and 20% loss: 0.143 to 0.074% (0.152% at commit 278ff43) |
| A policer's bound is at least an eighth of what was offered | Two seconds in which large packets were dropped had left a bound of 7 kbit/s |
| A known policer is detected at half the threshold | Its drops in the unit test fell from 16% to under 15% |
| Audio goes first in a batch while tails are dropped | Teacher lost behind a lossy policer: 0.13 to 0.03% |

A bound of `capacity × share²`, for the share of the offered rate that passed, was smooth and wrong: it punished every transient overload.

What remains: a connection that starts behind a standing queue takes it for distance until a pause drains it. Loss is averaged over packets, so a link with 20
packets a second remembers an outage for 15 s or more. `fanout.upgradeTimer` still guards against a shaper's bursts.

## An estimate that audio alone fills

A WHIP teacher with 510 kbit/s of audio sent no video for 2 to over 20 s, which failed 3 of 21 runs of `TestWHIPPlaysLargeFramesAndReportsLargerOnes` (measured). The estimate
stood at 590 kbit/s, the modelled queue at 150 to 370 ms, and probes waited for an empty one. The first guess was the queue of one audio frame; allowing 40 ms still failed 1 of 16.
A publisher without loss now probes whatever the modelled queue. A viewer still waits for an empty one.

## Many viewers behind one bottleneck

Large runs suggested that viewers who share a link prolong its overload. They do. `experiments/shared-link/bottleneck.patch` puts 30 clean viewers behind one
queue from second 15 of `scenario.yaml`, with `CAP` in Mbit/s and `Q` in ms. Each sender sees a competing flow and takes half of the link.

The first guess was that video fills it. A bound on video alone moved the teacher's audio from 81 to 85%. With no video at all, viewers still got 1 to 2 Mbit/s:
60% of loss asks for 18 copies of each audio frame, and the spacing of arrivals says that they fit.

`experiments/shared-link/detector.patch` bounds the whole capacity by 0.7 of the delivered rate, while others keep the queue full and loss is above its earlier level.
Simulated, one seed, teacher's audio on time in percent, behind queues of 100 / 250 / 500 ms:

| Rule | 6 Mbit/s | 12 Mbit/s | 25 Mbit/s | False detections |
|---|---|---|---|---|
| None (kept) | 85.5 / 75.1 / 59.4 | 95.5 / 87.8 / 72.4 | 99.6 / 97.5 / 88.8 | |
| After 0.9 s, if the spacing of arrivals shows room | 94.7 / 95.1 / 83.5 | 99.3 / 98.0 / 97.6 | 99.9 / 99.8 / 99.3 | None in 240 phones, or in `hard-links.yaml` |
| After 0.6 s, if the peak shows room | 97.4 / 95.5 / 89.6 | 99.9 / 99.2 / 97.8 | 99.98 / 99.9 / 99.5 | 12 of 240 phones, which fails the speakers' T1 |
| The same, but 1.8 s on lossy links | 92.5 / 90.8 / 84.5 | 99.5 / 97.0 / 97.5 | 99.99 / 99.9 / 99.5 | No phone; 3 of 12 links with one download |
| The same on loss alone, never on the queue's length | 94.0 / 91.1 / 77.6 | 99.5 / 98.1 / 89.0 | 99.9 / 99.9 / 98.4 | 18 detections in 250 swarm seeds, which all pass |
| The second, with a hold of 4 to 15 s (the patch) | 93.8 / 96.5 / 86.2 | 99.2 / 98.2 / 97.9 | 99.9 / 99.9 / 99.5 | 1 phone, and a clean viewer stays without video in swarm seed 70000154 |

None meets T1, and each version that ran in the swarm also fired on links that nobody shares. So none is in the product, and `docs/guarantees.md` states the limit.
Queues of 10 ms show no delay, and no rule here helps them. Two further causes remain: behind a full queue viewers change relays about once a second, which resets
the detector, and the base delay absorbs a queue after 10 s. A next attempt should keep the bound at the client, which outlasts its connections.

## A cap that falls behind a deep queue

In `cap-cut-deep-queue.yaml`, clean links fall to 400 kbit/s behind a queue of 2 s. Each batch of a long tick then adds 400 ms. Teacher lost in 30 s, 24 seeds:

| Change, in order | Lost, % |
|---|---|
| Before | 1.23 |
| Video, copies and timeouts wait for the whole backlog, beyond the model's 400 ms. Reported losses shorten it, so a shallow queue costs nothing | 0.73 |
| The viewer acknowledges at once after three slow arrivals, instead of up to 250 ms later | 0.078 |

What remains is the two batches that leave before any report can return.
