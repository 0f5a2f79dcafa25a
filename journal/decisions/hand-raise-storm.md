# The hand-raise storm

## Is the request path slow on bad links?

One early simulated run had a p99 of 0.5 to 2 s on bad links. That was a p99 of about 90 samples, so it was one sample. Pooled over
24 seeds (120 viewers, three storms, 2,184 taps a link class; simulated):

| Variant | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| As built | 139 ms | 400 ms | 450 ms | 481 ms |
| Copies of small control chunks ignore the queue limit | 141 ms | 399 ms | 450 ms | 475 ms |
| Also repeated until acknowledged on links that look clean | 139 ms | 403 ms | 461 ms | 474 ms |
| As built, after the relay's lossy tick went from 20 to 40 ms | 148 ms | 399 ms | 456 ms | 471 ms |
| Bound: a sender that never stops repeating, with 45 to 100 ms for floor control | | 341 to 396 ms | 406 to 459 ms | 462 to 518 ms |

The bound is a Monte Carlo calculation: a round trip of 40 to 160 ms, plus in each direction the rest of a burst (mean 80 ms) if the
packet meets one. The guess was that the answer's copies were too few or were held back. They are not: the tail is the link's own
bursts, and neither change was kept. Bad links have about 25 ms of margin, so a small sample fails often. Only a nearer floor leader
would widen it.

With six regions floor control takes about 85 ms, and that margin is gone. Simulated with 105 viewers, two storms and 24 seeds:

| Variant | Poor: p50, p99 | Bad: p50, p99 | Bad, over 500 ms |
|---|---|---|---|
| As above | 211, 491 ms | 235, 508 ms | 1.21% |
| A tick of 20 ms while an answer is unacknowledged | 211, 494 ms | 232, 512 ms | 1.21% |
| **Also no video for 150 ms after a request** (kept without the tick) | 199, 444 ms | 217, 501 ms | 1.03% |

The answer had waited behind the viewer's own video. The hold cost bad links no measurable freeze (2.15 to 2.19%).

## 12,000 real clients

The load generator spends about 1.6 ms for each viewer-second even without video (measured at 4,100 clients), so the data saver
saved little: 12,300 clients need about 20 cores, and the servers about 7 more (extrapolated). Two runs on a shared machine of 32 CPUs,
at load averages of 45 to 170, were void. In the better one 36% of the generator's timers were late, the relays took the late
acknowledgements for loss, traffic rose to 2.4 Gbit/s, and the p99 answer was 2.0 s on clean links. No hand was lost or doubled. A
run with 4,100 was void too. `nice` did not help, because Linux's autogroup scheduling ranks processes only within a session.

On 32 idle CPUs the generator took 14.9 cores and the servers 5.5. The answers met T8 in every link class, but 0.315% of the timers were late,
so that run is void too.

Between the two runs the large class's stage went from about four speakers to about two, to save CPU.

## A false alarm in the queue

The first simulated storm of 12,000 reported 4,794 errors in the teacher's listing of the queue. The listing takes about 27 s, and the
scenario lowered the hands after 6 s, which shifts the pages under their offsets. With 800 viewers, a hold that ends during the listing
gives 179 errors and a longer one gives none. The hold is now 36 s; the full size has not been run with it. A cursor in place of the
offset would let a teacher read a changing queue.

## The size at which floor control fails

Clients cannot be generated that fast, so `BenchmarkStormSize` sends relays' batches straight to three replicas. Its figures are in
`docs/floor.md`. At 720,000 hands some are never answered within 10 s; the benchmark does not repeat them as a relay would, and the
cause was not traced.

## Hands after a change of leader

Once the checker applied T8 from the first acknowledged write, `floor-faults.yaml` missed it on poor and bad links. The first guess was the copies of the answer. But without faults only
0.32% of 12,076 taps on bad links were late, nearly all because of bursts. The clean links' p99 showed the cause: a relay without requests does not probe, so it sent its next hand to
the old leader and waited 200 ms. A small proposal now goes to every replica while the leader is silent. In the same commit, a request is reported as pending after 100 ms instead of 150.

| p99, ms (simulated, `--viewers 48 --seed 1000 --seeds 45`) | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| After a leader's fault: before; with the proposal to every replica | 399; 206 | 499; 332 | 507; 446 | 512; 486 |
| Without a quorum: at 150 ms; at 100 ms | 265; 214 | 449; 445 | 496; 473 | 595; 482 |

The seeds from 3000 confirm the hands (483 and 466 ms on bad links), but fail T12's rows of the teacher's video on bad links: frozen for 13.1% of the time, where the seeds
from 1000 had 5.5%. In the worst case, `--seed 3023`, a student on stage with a full link of 925 kbit/s and 28% loss in bursts has no video for 14.6 s. This is open.

## Do storms and a lost quorum harm the media?

`floor-faults.yaml` missed T12's video rows on bad links: frozen for 14.5% of the time without a quorum, against 6.2% of the whole run (48 viewers, seeds 3000 to 3044).
The guess was pending hands, the hold of video after a request, or the burst of strokes at the quorum's return. All were wrong. Simulated with 24 viewers on bad links, 16 seeds:

| | Neither | Five storms | Three losses of the quorum | Both |
|---|---|---|---|---|
| Teacher's video frozen, % | 3.4 | 3.5 | 2.9 | 3.2 |
| Frames on time, % | 93.7 | 93.5 | 94.4 | 94.0 |
| Frozen in the windows without a quorum, as then counted, % | | | 4.1 | 4.6 |

There were two other causes. The checker added a freeze's whole length to each window that it touched, but divided by the window's length: one freeze of 22 s
counted 22 s in a window of 6 s. It now counts the part inside. And the long freezes are those of a student on stage with a narrow bad link, with or without a quorum.
With that count and the changes to repair through `c0aabcf`, seeds 3000 to 3039 give 5.5% frozen and 91.7% on time, from 89.2%. The rarest row then needs 77 seeds, so the suite has 90.

`hand-raise-storm.yaml` had a suite of 4,000 seeds, because scaling left the neighbours 2 and 5 viewers, and two thirds of the large class's speakers are clean. Its failed rows were
single students of those neighbours. `hand-raise-storm-small.yaml` has mostly lossy links and four storms, and gives the rarest pair of links 1,100 speech frames a seed in place of 27.
The storm with a leader's death has no suite of its own: `floor-faults.yaml` is T11's.

## Data savers on stage

The storm's failed T5 rows came from its data savers. Audio measures no capacity, so a student on a link just above 1 Mbit/s kept the narrow delay of 470 ms for seconds.
The probes were 60 ms long and at least 700 ms apart, and a short probe underestimates a link with jitter. Simulated with `experiments/data-savers-on-stage.yaml`, 120 seeds from 100,
and a copy at 880 kbit/s, 60 seeds. Each share is that of the worst speaker's link, and varies by about half a point.

| Probes | Speech on time: fair and poor at 1.05 Mbit/s, bad at 1.2, % | Handoffs without a gap at 880 kbit/s: fair, bad, % |
|---|---|---|
| As before | 97.5, 97.5, 99.0 | 98.1, 94.5 |
| Every 250 ms until four pairs have arrived | 98.4, 97.0, 99.3 | |
| The same, and the estimate follows the spacing of arrivals | 97.4, 98.2, 99.6 | |
| 110 ms every 250 ms while the link may be wide | 99.7, 99.0, 99.7 | 94.8, 85.5 |
| At most eight of 85 ms | 98.7, 99.1, 99.4 | 97.0, 91.5 |
| At most eight of 110 ms | 99.5, 99.3, 99.6 | 95.6, 89.4 |
| **The same until 5% above the threshold, only for students without video** | 99.5, 99.4, 99.3 | 95.3, 86.0 |

The last is best on the link that failed a run of 12,000 (`experiments/just-wide-data-savers.yaml`): 99.2%, against 98.3% for the row above and 86% before. It costs gaps
to data savers whose link is just below wide. Their loss estimate is also low in the first 10 s, 11% for a true 23%, which lowers every capacity sample. That was not changed.
With it, seeds 1000 to 1029 of `hand-raise-storm-small.yaml` fail no row, and T8 is 157 / 354 / 389 / 436 ms. Its rarest row needs 82 seeds.
