# Relays on shared CPUs

**Problem.** T17 asks for 1.4 times the headline of `0daae61`, and 0.85 of its CPU time per viewer. An earlier study blamed the hand-raise storm for 290 millicores at the relays.

Measured with `experiments/measure-phases.py` on `bench.yaml` with 2,000 viewers, in millicores of relays / cores / floor / gateways, one run each on 32 idle CPUs:

| | Last joins | First storm | Steady | Second storm |
|---|---|---|---|---|
| `0daae61` | 1,246 / 239 / 191 / 108 | 1,249 / 264 / 415 / 28 | 1,153 / 254 / 296 / 31 | 1,170 / 273 / 462 / 33 |
| `c00c610` | 1,145 / 224 / 181 / 97 | 1,166 / 259 / 402 / 28 | 1,110 / 237 / 297 / 30 | 1,048 / 263 / 445 / 29 |

**Wrong guess: the storm costs the relays.** The second storm adds nothing to them. The first one coincides with the last handshakes, and with new viewers' shorter ticks.
In the simulator, a viewer causes 14.5 visits and 11.4 received datagrams a second in a storm, and 14.9 and 12.4 before it. So the tap's path at a relay got only one change:
an answer no longer waits for the next wake-up, which saves it 10 ms (computed).

## Each change by itself

`experiments/relay-pair.yaml` runs two builds side by side, one on each relay, and then swapped. Each figure is one such pair on a busy machine, measured within about 2 points.

| Change | Relay's CPU time | Decision |
|---|---|---|
| Blocks refer to their frames instead of copying them | −2%, and a third less garbage | Kept |
| 48 MB between two collections | −2%, and half as many collections | Kept. It adds up to 48 MB to a small relay |
| Viewers of one tick, class and set of tracks are served in a row | Below the resolution. With the two above: −4% | Kept: lossy viewers now go first in each round |
| Acknowledgements wait for the viewer's visit (`experiments/held-acknowledgements.patch`) | −1% | Rejected |
| Huge pages for the program's text, with `MADV_COLLAPSE` | −1% | Rejected |
| One phase for 1,024 subscribers instead of 32 | −3% | Rejected: such a round would take over 10 ms, which counts as lag |
| Go 1.27.5 or 1.28rc1 | Not run. Neither has AES-GCM with VAES, and no library without cgo was found | |

**A wrong measurement.** The first four rows first showed 7, 7, 4 and 7%. The cores and the floor node had run the second build's file, so that relay shared their cached code.
The other nodes now run a third copy.

## A longer tick before the CPUs are full

The profile is flat: apart from the cipher, prefetching and copying, no function has 1%. Most of it is paid for each visit and each acknowledgement, so only fewer visits help.
The tick of 180 ms saves a third of the clean viewers' visits, but it began only once a worker had been late for every viewer for 200 ms. On shared CPUs the least lag stayed below 5 ms
up to 99% utilization. By then viewers had started their standbys, whose timeout of 220 ms left that tick only 40 ms.

| Option | Result |
|---|---|
| Saturated from a mean lag of 4 ms (`experiments/mean-lag-tick.patch`) | Rejected. A keyframe's backlog also triggers it on a CPU of its own, where the oldest audio rose from under 200 to 229 ms (simulated) |
| **Saturated while wake-ups are late by 2.5% of the time** | Kept. Full CPUs give 4 to 5% |
| **The header announces the tick, and a viewer's timeouts follow it** | Kept. A saturated relay's death is noticed 30 ms later. With 60 ms, a clean handoff during the kill had a gap of 69 ms in one of 18 simulated seeds |
| A tick of 200 ms | Rejected. Clean picture drift p99 rose from 37 to 63 ms (simulated, 18 seeds) |

With these, 2,700 viewers kept their video (493 MB per viewer-hour), where `c00c610` had collapsed with 2,600 (373 MB and 97 failed rows). That run failed T4: the longer tick made the clean
delay creep by 65 ms. Half of the extension now comes out of the playout's allowance for repair, and such a repair leaves at the next wake-up. No lossy link's tick has changed.

The longer tick also caused T6 gaps in 2 of 38 simulated seeds with clean links and permanent saturation, against 0 of 40 without it. Both were students who had just left the stage.
Those now keep the usual tick for 15 s, and 80 seeds have no gap.

## The first result

`7419d1d` missed both Musts, with 0.89 of the CPU time, and 700, 989 and 989 viewers a core against 1,000, 1,000 and 500. With 2,800 viewers, all three seeds filled the CPUs and failed T1.
Starting each search there was a mistake: it then halved the audience, and three trials never returned above 1,978. The run with 2,700 above had been too hopeful a guide.
In the same series 2,400 viewers had collapsed, as had 3,000.

In the two quietest searches, 1,978 viewers passed at 82% utilization, and 2,000 failed at 100% on `0daae61`. The host delayed the CPUs by 19, 88, 58, 14, 4 and 1 s in total in the six searches.
An earlier commit, without the new CPU profile, took 0.97, 1.01 and 0.86 of the release's time on `relay-load.yaml`. T17(a) and `make bench-dense` were not run.

## What ends the search

`experiments/trace-trial.py`, one run each on 32 CPUs, in % of one CPU (measured):

| 2,400 viewers, every row passes | Relays | Cores | Floor | Gateways | Idle |
|---|---|---|---|---|---|
| Last joins | 123 | 20 | 14 | 10 | 31 |
| First storm | 136 | 25 | 29 | 2 | 5 |
| Second storm | 130 | 25 | 29 | 2 | 12 |
| The kill | 102 | 22 | 14 | 3 | 56 |
| The hands are lowered | 121 | 20 | 29 | 2 | 25 |

So the storms set the limit, and neither the kill nor the generator does. The "wrong guess" above was itself wrong: its steady phase included the lowering of the first storm's hands.
A tap costs about three visits and four datagrams each way (simulated), mostly because a lossy viewer gets the short tick until it has the answer.

Four runs with 2,700 and 3,000 viewers failed T1 while the host took 5 to 18% of the servers' CPUs. The CPUs were then full during the joins, and stayed full without video.
Two of them ran the relays under `SCHED_BATCH` at nice 5, which did not help.

## The second round of changes

| Change | Relay's CPU time | Decision |
|---|---|---|
| An integer key for IPv4 peers; a slide's rate in the feed | −1.5%; −0.6% (shares of a profile) | Kept |
| A goroutine maps the heap before the worker allocates it | −1.4%, and −2.9% on `bench.yaml` (shares) | Kept. It gains only in a relay's first minute |
| Copies are ranked by insertion, with cached logarithms | −0.7% (share) | Kept |
| The next acknowledgement's session is prefetched during the current one | −0.6% (share) | Kept. With the three above: −3.6 and −1.4% in two swapped pairs |
| A tick of 160 ms for every clean viewer with headroom | −8% (one swapped pair) | Rejected, see below |
| **That tick only for batches up to 22 KB, from 400 subscribers on** | −4% (estimated: half of those viewers) | Kept. Clean delay p99 542 to 548 ms, picture drift 33 to 36 ms, equal bytes (simulated, 24 seeds) |
| A repair or an answer within a longer tick queues no media | Not measured. At 180 ms such visits had added 14% to the messages (simulated) | Kept |
| One phase for each class (`experiments/phases-by-class.patch`) | 0% (one swapped pair) | Rejected. It also made audio later in two tests of overload |
| Prefetch sizes from the last tick, and trimming at the acknowledgement (`experiments/predicted-prefetch.patch`) | No change in the profile | Rejected |
| One queue item for a run of audio frames | −3%, but 0.5% more bytes as padding (estimated) | Not built |

**A longer tick costs T1.** The teacher's audio on time, in %, simulated on 40 seeds of two regression scenarios:

| Clean tick | `cap-cut-deep-queue.yaml`, limit 99.9 | `outage-with-new-address.yaml`, limit 99.56 |
|---|---|---|
| 120 ms | 99.92 | 99.69 |
| 160 ms; with the audio first in each batch | 99.73; 99.87 | 99.63; 99.70 |
| 180 ms; with the audio first | 99.52; 99.76 | 99.50; 99.60 |
| **160 ms up to 22 KB** | 99.92 | 99.64 |

A saturated relay still uses 180 ms, so it misses those two limits before it would shed video. Beyond 160 ms, the number of messages did not fall any further (measured).

**Two wrong measurements.** Two clusters on the same CPUs showed no gain from the longer tick, and 0.94 against the release. Each made the other's relay saturated, so only the release kept its tick.
On separate CPUs of a busy host, the same code varies by a third.

## The second result

`5d4a0c1` against `0daae61`, alternately, measured. Each turn ran `relay-load.yaml` (seeds 4301 to 4303), and then a search (seeds from 4311, 4321 and 4331).

| Turn | Relay's µs | Audiences on two CPUs, in order |
|---|---|---|
| Release | 340 | 1,901 failed T7 on its second seed. **1,728 passed** |
| New | 260 | 2,661 and 2,418 failed clean rows of T2 at 93 and 87% utilization, the latter also T6. 2,199 was inconclusive twice, while the host took a tenth of the CPUs |
| Release | 445, while the host took CPU time | 1,901 and 1,728 failed T1. 1,427 failed T2 and T5 in the pool |
| New | 376 | 2,661 and 2,418 failed T1. 1,999 failed T4 and T7 on its third seed |
| Release | 447 | 1,901 failed T1, 1,728 T7 on its second seed, and 1,427 T6 on its third |
| New | 382 | 2,661 failed T1. **2,418 passed** |

- **The ratio of 0.83 probably flatters.** The changes above add up to about 0.9, and two profiles side by side, before the dense tick, showed no gain on the release. The release's second run was disturbed.
- **The first turn's T2 failures are untraced.** They had idle CPUs and a quiet host, and one seed. The longer ticks are a possible cause.
- Each version has its own generator. The new one keeps its viewers from failing over when it is late, which spares the servers in such runs.
- T17(a) and `make bench-dense` had one run each, at the same time on separate CPUs, and Janus none.

## What separates the relays from their roofline

Of 550 µs per viewer-second at 330 viewers a relay, the kernel takes 35%, the cipher 14%, receiving 9%, selecting 9%, feeding 6% and packing 6%. With a CPU of its own and 1,000 viewers, the same work takes 300 to 360 µs.
The difference is most likely cache misses, because 13 processes alternate on two CPUs. The machine has no hardware counters.

Kernel and cipher alone exceed the roofline of 130 µs, so the Goal of 0.6 needs almost free logic. Not built, with estimates from the profile:

| Option | Gain | Why not |
|---|---|---|
| Packing a class onto fewer relays | 3% | Both hubs of a region carry each class anyway, and the benchmark has three relays a region |
| A batch and send history shared by clean viewers | 5% | Keys, sends and acknowledgements stay per viewer, and a viewer loses a packet every two seconds |
| No consent checks on connections with traffic | 3% | Browsers send them, so only the benchmark would gain |

After the second round, one relay takes 260 to 382 µs, which is two to three times that roofline. On `bench.yaml` with 2,700 viewers, the kernel has 37% of the relays' time, the cipher 7%,
receiving 16%, selecting 7%, packing 6% and feeding 5%. A lossy viewer costs about 2.4 times as much as a clean one, and its ticks and acknowledgements cannot be made rarer without a longer wait.
