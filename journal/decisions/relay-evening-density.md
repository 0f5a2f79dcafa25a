# A relay's cost at the evening's density

**Problem.** Relays take 94% of the servers' CPU time in the peak evening: 557 µs for each viewer-second, where the same packets without any logic take 215.
T17(b) asks for 0.88 of release `35f0f1e9`'s time on `relay-load.yaml`, and 0.75 at the evening's density.

**Result: 0.88 in both, within a noise of several points, so the first target is not shown and the second is missed.** The relays send 2 to 3% fewer bytes than the release's, mostly through the low audio layer.

## The runs

Measured on a virtual machine with 32 AMD EPYC CPUs, in µs of the relays' CPU time for each viewer-second after the joins, as `experiments/measure-cpu.py` reads it (13 to 23.5 s, and 18 to 31 s). Every run passed its scenario.
`relay-load.yaml` ran side by side, on six CPUs for each build. `relay-density.yaml` ran alternately, with two seeds at a time on 16 CPUs each.

| Seed | 7420 | 7520 | 7421 | 7521 | 7422 | 7522 | Mean |
|---|---|---|---|---|---|---|---|
| `relay-load.yaml`, release | 398 | 280 | 366 | 325 | 349 | 424 | 357 |
| `93f178c0` | 355 | 273 | 329 | 271 | 335 | 322 | 314 |
| Ratio | 0.89 | 0.97 | 0.90 | 0.83 | 0.96 | 0.76 | 0.88; median 0.90 |
| `relay-density.yaml`, release | 610 | 602 | 584 | 594 | 551 | 549 | 581 |
| `93f178c0` | 519 | 501 | 491 | 500 | 504 | 571 | 514 |
| Ratio | 0.85 | 0.83 | 0.84 | 0.84 | 0.91 | 1.04 | 0.88; median 0.85 |

- **Both means probably flatter.** Three variants that should be no slower than `93f178c0` took 315, 320 and 334 µs on `relay-load.yaml`, so all four give 0.90. At density, the host delayed the release's runs more, and its generator is heavier.
  An earlier series, side by side and before the prefetch queue and the batching between nodes, gave 0.92 with one class and 0.96 at density.
- The gain at density includes that of [batching between nodes](class-cost.md), which was not measured apart.

`make bench-peers` ran twice on `93f178c0`, on five CPUs of a Xeon at 2.8 GHz that ran much other work. **T17(a)'s 6.5 is not shown.**

| Run | This product | MediaMTX | Janus | Ratio | Note |
|---|---|---|---|---|---|
| 1 | 2,800 | 333 | 333 | 8.4 | The machine was busier during the other servers' searches |
| 2 | 2,313 | At least 511 | Not run | At most 4.5 | `--time-limit=150s` ended MediaMTX's search |

The release had 1,888 against 465 on this kind of processor, in one run on another day. Every failed trial of this product had late video at 93 to 98% utilization.

## The scenario

`scenarios/relay-density.yaml` has six relays with two workers of 440 viewers each, ten classes, standbys and child relays. The release runs it too, and takes 516 to 610 µs there,
which is close to the evening's 557. The scenario overstates the cost of classes, because every relay has viewers of all ten. On many machines, most of a relay's 9 to 20
subscriptions serve only standbys or children.

## Where the time goes

Shares of a relay's samples, measured with one profile each. The first two columns are `perf` on a busy Xeon. The last is from 16 relays of the run of `huge-class.yaml` on many EPYC machines,
whose network costs the sender more than loopback.

| Share, % | `relay-load.yaml`, after the changes | 440 viewers of ten classes on one worker, before the bundles | 400,000 viewers, before the changes |
|---|---|---|---|
| Sending in the kernel | 28 | 21 | 37 |
| Receiving in the kernel | 4 | 5 | 3 |
| Cipher | 14 | 10 | 11 |
| **The limit: those three** | **46** | **36** | **51** |
| Logic of a visit: feed, selection, repair, packing | 28 | 26 | 24 |
| Logic of acknowledgements and consent checks | 13 | 11 | 7 |
| Waiting in prefetches | 9 | 8 | 5 |
| Receiving, forwarding and polling the classes | 1 | 10 | 6 |
| Wake-ups, the runtime and the rest | 3 | 9 | 7 |

The limit keeps today's packets, and gives the logic no time. So a relay takes 2.0 to 2.8 times its limit. No function of the logic has more than 1.3%.
With two workers and children, the classes take 24% at 440 viewers a relay, so about 15% at 880 (extrapolated). A third of that is the link between the two workers.

## Each change by itself

Separate runs of one build differ by 3 to 8% on a machine that runs nothing else. Two builds side by side on a busy one differed by up to 6% when they were the same, so most rows are counts or shares of profiles.

| Change | Gain | Decision |
|---|---|---|
| One send for a clean visit, and for a lossy one whose first datagram is nearly full | 21.9 to 15.1 sends per viewer-second, with 0.2% fewer bytes (simulated). About 6% (two noisy pairs) | Kept |
| A delta header needs only the frame's position | 3.0 to 1.4% of a profile | Kept |
| A clean viewer's audio in bundles, and audio frames in slabs | About 2% (estimated from profiles) | Kept |
| The groups of a phase are formed within a class | 1%, which is below the resolution. Bundles need it, or hardly two viewers would share one | Kept |
| **Those four together** | **0.92 with ten classes, and 0.93 with one** (three pairs each, on a steady EPYC; with ten classes, the build also had a new PGO profile) | |
| Prefetches spread over encryption and acknowledgements | 2% (one pair of profiles on the Xeon, relative to the kernel's time) | Kept |
| Insertion sort of shards, one exponential fewer, receive buffers in different cache sets | Under 1% (estimated) | Kept |
| A new PGO profile | None (nine pairs) | Rejected |
| A wake interval of 20 ms | 2% in three pairs, and none in six more | Rejected. It would add about 15 ms to the audience's path (estimated) |
| One acknowledgement for each tick of a lossy viewer (`experiments/one-ack-per-lossy-tick.patch`) | 7% fewer received datagrams (simulated), but no less CPU time (six pairs) | Rejected. Bad links also got 1.3% more bytes |
| Bundles on wide lossy links too (`experiments/bundles-on-lossy-links.patch`) | 4% (estimated) | Rejected. On `experiments/lossy-audience.yaml`, frozen video rose from 0.11 / 0.42 / 0.84% to 0.37 / 0.65 / 1.18%, and bytes by 1.5% (simulated, 10 seeds) |
| The tick of 160 ms for the top layer too | 4% (earlier estimate) | Rejected again. `cap-cut-deep-queue.yaml` gave 99.87% of the audio against 99.99%, and T1 needs 99.9 (simulated, 40 seeds) |
| Lazy acknowledgements after 290 ms | None: as many datagrams arrive (simulated), probably because keepalives set their rate | Rejected |
| `PREFETCHT1` | 2% slower (one swapped pair) | Rejected |

### One send

The kernel takes a batch in one segmented send if all datagrams but the last have one size. The audio must lead, so `ChooseShardSize` gives a clean viewer's block the shard size at which its last source shard
and the leading chunks fill the first datagram exactly.

- **An estimate of the audio's size failed both ways.** A delta header saves 6 to 8 bytes. Too low an estimate pushed the heartbeat into a datagram of 23 bytes in every second visit, and too high a one added 30 bytes of padding,
  which missed T18 on an 8 s lesson. Bundles have a known size, and that is why clean viewers got them.
- **An overloaded relay adds a report to each heartbeat.** Without room for it, each batch had one more datagram, and `TestOverloadHalvesTheFrameRateOfASingleLayerAndEndsWithinASecond` failed.
- Speakers' bundles of 760 bytes left gaps that no padding closed, so a visit took 1.14 sends. With 380 bytes it takes 1.03.

Lossy visits still take 1.4 sends at a tick of 40 ms and 1.6 at 80 ms, and 1.8 and 2.7 on narrow links. Their blocks have different shard sizes, and a narrow link has no byte for padding. Those further sends are about 3% of a relay (estimated).

### Two tests that chance decided

- `TestStudentsBehindOneLinkKeepTheTeachersAudio` counted the frames played in a window, which follows the playout delay. Before these changes, it failed 2 of 60 start times without a lost frame. It now selects frames by capture time, with the same limits.
- Groups of 128, and even a first group of 32 in place of 31, failed the test of waiting students on lossy links. It also failed on 5 of 10 start times before the change, because the relay refused some of them.
  Groups of 128 also made audio 200.5 ms old in a keyframe's backlog. So a single class keeps its phases exactly.

### Keeping a class on one worker: not built

One worker with 880 viewers takes 429 µs where two with 440 take about 470, so 9% is the bound (measured, three runs). The kernel picks a worker by the packet's addresses, and an unprivileged process cannot steer by session.
Half of the acknowledgements would pass through the other worker's inbox, at 1.5% and up to 10 ms (estimated). One connection on the other worker costs the whole copy of a class, and keeping all of them together
unbalances the workers by hundreds of viewers, or 3 to 10% of the capacity (estimated). Letting the second worker sleep is worse: every standby would then start on the first, in the failover for which the second exists.

Shared trains were not built either. The earlier prototype gained 4 to 6%, and the bundles have taken the audio's part of that.

### The earlier regressions

The commit before these changes took 0.99 of the release's time with one class (0.92 to 1.04). So the 10 to 18% that the congestion control added to `BenchmarkViewerTick`, which has neither kernel nor cipher, do not show in a whole relay.
The low audio layer and its 2 to 3% fewer bytes may offset them. They were not traced. Of the 14% that the release's last fixes had added, the audio's own send is probably half, and the rest was not found.

## Room in the WebAssembly module

The bundles and the prefetch queue helped to bring the module to 399.8 of its 400 KB, because a publisher called `Feed.Update` and so linked all of a parent's code. With `Feed.UpdatePublisher` it has 387 KB.

## A shorter delay from spare CPU time: rejected

`experiments/shorter-clean-delay.patch` gives a clean viewer a tick of 80 ms while its worker is neither dense nor saturated, and announces that in the header's existing field. The viewer then aims at 330 ms instead of 475.
A dense worker is unchanged, so no capacity is lost. **But it loses T7.** These figures are simulated, for clean viewers, before and with the patch.

| Scenario | Picture drift p99, limit 125 ms | Voice drift p99, limit 125 ms | Frozen video |
|---|---|---|---|
| 40 viewers with a promotion every 2 s, 10 seeds | 52 and 111 ms | 11 and 26 ms | 0 and 0% |
| `relay-loss.yaml --viewers 160`, 5 seeds | 56 and 85 ms | 15 and 44 ms | 0.016 and 0.091% |
| `bench.yaml --viewers 200`, 5 seeds | 50 and 86 ms | 13 and 51 ms | |
| `outage-with-new-address.yaml`, 30 seeds | 0 and 2 ms | | 2.5 and 5.7% |
| `bench.yaml --viewers 200`, 20 further seeds | 26 and 69 ms | 20 and 34 ms | |

The pooled rows pass. But T7 failed after the relay's death on 2 of the 25 seeds of `bench.yaml`, with 164 and 284 ms, and on none without the patch. The median delay with this patch was not read; the earlier prototype with the same values had 334 ms.
The delay of 475 ms covers a lossy speaker's uplink and a relay's failover, and CPU time shortens neither. A next attempt should lower the delay only while no lossy speaker is on stage, and shorten the failover's timeouts with it.

## What stands in the way

- **Kernel and cipher** are 36 to 51% of the time, and follow the bytes more than the sends. Only a cipher with VAES would lower that, by 5%, and Go's library has none.
- **The logic is flat,** and mostly waits for memory and cold code. Each idea that is left gains 1 to 4%, and all but the smallest cost quality or delay.
- **Density costs 60% by itself:** about 510 µs against 315. Classes, standbys and the second worker's wake-ups explain about two thirds of that (estimated). Placing fewer classes on each relay would gain more than any change within a relay.
