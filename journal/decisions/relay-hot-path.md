# The relay's hot path

**Problem.** The stream served 1,353 viewers per core against MediaMTX's 359, a ratio of 3.8 where T17 needs 4. `perf` of the servers' CPU with 1,200
viewers without GRO: 78% busy, of which 49 points were the kernel's sends, 10 the cipher and 16 the protocol logic. So the search ended with a tenth of the CPU
idle, and the logic took three times as long as in its benchmark. With the reference mix the logic took 33 of 73 points, mostly on the first access to each queue.

## Each change by itself

Measured on virtual machines with an AMD EPYC (family 26). *A/B* is the final code with one change switched off: `relay-load.yaml` with 1,500 viewers, three
alternating runs on an idle machine of 8 CPUs. Seven of those nine runs were void for late generator timers, so only their CPU time is used.

| Change | Gain | Cost |
|---|---|---|
| Prefetch the next viewer's struct, queues and keys | A/B: 18.9, 18.6, 18.1 to 17.0, 16.9, 16.3 CPU seconds, or 10%. `BenchmarkViewerTick`: 3.9 to 2.1 µs | Ten lines of assembly for each of two processors |
| Huge pages for the heap | A/B: 17.8, 17.4, 16.7 to the same, or 3%. The wait in prefetches fell from 5.4 to 1.8 points of a profile | About 4 MB |
| Lengthen the tick under lag, and shed only after 1 s | The worker can run at 100%. 1,600 viewers kept all video on the machine on which 1,200 had taken 78%. Not measured apart from prefetching | Ticks up to 110 ms at saturation, so a burst of loss takes a larger send. Measured delay p99 is unchanged |
| Spread a keyframe while lagging | Simulated at 95% utilization: the oldest audio falls from 230 to 177 ms, below the 200 ms that start a standby | The keyframe completes one tick later |
| Lane masks in a queue of their own | A sent packet's record has 48 bytes instead of 88. Those records were 52% of the live heap. Resident memory went from 33 to 22 KB per viewer, together with the other changes | One more queue to prefetch |
| Only P-256 for the key exchange | pion's handshake goroutine: 16.1 to 13.3 points of a profile at 250 joins a second, one run each | None: WebRTC requires that curve |

None of them adds bytes. Together with [node-link-pacing.md](node-link-pacing.md) they give 3,244 against 564, or 5.8, on a faster machine than the first figure's.
On a machine of 8 CPUs on which MediaMTX served 402, they gave 2,000, or 5.0.

## What failed

- **Prefetching does not hide TLB misses.** That is why huge pages, rejected in [wake-ups.md](wake-ups.md), were tried again. The first version advised one allocation of
  128 MB, which the runtime cleared whenever it started in used memory, so some relays had a peak of 164 MB. It is now taken in parts.
- **Wrong guess: lag lengthens the tick by itself.** A viewer returned to its phase, so a constant lag under 80 ms saved no send.
- **Longer ticks starved the last viewers of video.** A busy worker keeps its order, so the same viewers were always over 20 ms late, at which no video started, while the
  minimum lag showed no overload. Late viewers now start at a lower rate, and a waiting start counts toward shedding.
- **A keyframe limit that grew with the lag** fed on itself, and the oldest audio still passed 200 ms. The limit is fixed.
- **PGO**, from a profile of the reference mix: the logic took 0.74 and 0.68 of the time of kernel and cipher, against 0.70 and 0.75 without. It also compiles every dependency again. Rejected.

## Why ten times is out of reach

[performance.md](../measurements/figures-278ff43.md#performance-roofline) has the final profile. Without GRO, the kernel's 62% of 308 µs already exceeds the 177 µs that ten times allows. About three quarters of that
is in the receive softirq: `skb_segment`, an allocation and a queue lock per datagram, and the deferred frees of buffers that another CPU has read. A sender controls only the number of datagrams.
With GRO, ten times would need logic that costs almost nothing.

Considered and not built; the gains are estimates:

| Option | Gain | Why not |
|---|---|---|
| AES-GCM with VAES | Up to a tenth without GRO | Go's library uses 128-bit instructions (0.5 µs for 1,350 bytes, also with warm caches), and no maintained Go library with wider ones was found. A cipher of our own is not worth the risk |
| `MSG_ZEROCOPY`, io_uring | Under 3% | The copy into the kernel is 1% of the profile, a system call already carries about 12 viewers, and loopback copies such buffers anyway |
| AF_XDP | Negative on loopback | It has no segmentation, and cost 5.7 µs a packet in the design research |
| Encrypting straight from the shared block | 1 to 2% | The header differs per viewer, and `cipher.AEAD` takes one slice |
| A clean tick of 120 ms | 18% below saturation | Failover would have to wait longer. Lag now lengthens the tick only when the CPU is short |
| Audio in the last shard's datagram | 6% of the datagrams | It needs unequal shards, a change of the wire format |

## One segmented send for a lossy viewer's tick

A lossy viewer's tick held shards of several blocks and a datagram of audio, all of different sizes, so it took 2.8 messages. Plain padding had been rejected for its bytes.
Now the largest shards go first, audio and events fill the datagrams of the smaller ones, and a datagram is padded only if little is missing. Padding counts in the modelled queue.

Simulated on `experiments/repair/audience.yaml`, one seed, per second of a lossy viewer:

| Layout | Messages | Datagrams | IP kilobytes |
|---|---|---|---|
| Audio first, no padding | 70.3 | 128.7 | 119.3 |
| Filled, no padding | 58.1 | 128.0 | 120.0 |
| Filled, padding up to 128 bytes | 33.6 | 124.5 | 120.5 |
| **Filled, up to 256 bytes** | 32.7 | 123.2 | 119.5 |
| Filled, up to 600 bytes | 31.4 | 125.2 | 122.7 |

The least is 25. The rest is narrow links, which keep their audio first. Over seven seeds, bytes per media byte rose by 0.7, 1.7 and 2.3% on fair, poor and bad links and not on
clean ones; the teacher's audio and video did not change. Audio at the end of a batch is what a policer drops, so it goes first again once tails are lost. The CPU time saved was not measured.

`BenchmarkViewerTick`, which has clean viewers and no system calls, was slower after the rewrite of the flush in seven of nine alternating pairs on a loaded machine: by about a quarter, or 0.5 to 1 µs a tick.
The cause was not isolated. A session now has six lanes to prefetch instead of four, and selection and packing are two passes.

## The profile after the new flush

Measured at `a0b3807`, in one run on 8 CPUs of a shared AMD EPYC virtual machine, with GRO at the receivers:
`bin/classroom-bench run scenarios/relay-load.yaml --profile --output-directory DIRECTORY`. The relay's profile has 5.47 s of samples in 12 s, for 1,000 viewers.

| Cost | Share |
|---|---|
| Sends in the kernel, including the loopback receivers' part | 46% |
| Encryption | 14% |
| Polling, receiving and acknowledgements | 10% |
| Selecting a batch (`selectBatch`) | 9% |
| Writing datagrams (`writeSegments`) | 6% |
| Prefetching sessions | 4% |
| The rest | 11% |

Sends and encryption are 60%, so logic alone cannot reach T17's goal. Its Must needs another 13% of the CPU time. A longer tick for clean viewers, fewer acknowledgements and
shared plaintext batches have not been tried on this version.

## EIO from a segmented send

One `EIO` disabled `UDP_SEGMENT` on the whole socket until a restart, although Linux returns it by route. Now only the refused message is sent unsegmented, as for `EINVAL`.
Where every route refuses, each segmented message costs one failed system call more. That cost was not measured.

## Toward T17

Separate runs of one binary differ by 8% even on a quiet machine, which hid every change. So each change got a switch that all processes flipped at random every second, and the logarithm of each second's
CPU time was regressed on the switches, over 100 s on a busy machine. The standard error is 2 points.

| Change | `peers.yaml`, 1,500 viewers, no GRO | `relay-load.yaml` |
|---|---|---|
| [Larger and fuller datagrams](datagram-size.md) | −11.4% | −0.9% |
| [Clean tick of 120 ms](tick-length.md#a-tick-for-each-viewer) | −8.8% | −1.8% |
| [No preemption](wake-ups.md#preemption-and-the-relays-interval) | −3.9% | −3.4% |
| Wake interval of 10 ms | +0.2% | −3.3% |
| Pings that leave with an acknowledgement | +0.7% | +1.1% |
| Sending after 24 instead of 128 KB; rejected | +3.5% | −1.4% |

Prefetching the next viewer's keys, and fewer queue elements, was not measured alone; the profile charged 2% to those misses.

**The mix.** Relay CPU time per viewer-second after the joins, in nine pairs with `278ff43` that ran side by side: 334 against 430 µs (medians). The ratios were 0.70, 0.76, 0.77, 0.77, 0.78, 0.78, 0.80, 0.84 and 0.86.
The three extreme ones are the last three pairs, which include later changes to repair. Over the whole run of 24 s, with its handshakes, the median ratio is 0.83, and the ratio of the medians 0.81. Egress fell from 457 to 433 MB per viewer-hour, mostly by other changes.

Five more pairs at `24f213a` gave 0.81, 0.79, 0.78, 0.81 and 0.84, or 335 against 419 µs, so the Must is not met with any margin.

**Fixed cost,** in those runs, in millicores for three classes with 120 viewers: relays 186 to 152, cores 165 to 179, floor 164 to 171. That is 0.97 in all, against a Goal of half. Task switches are 17% of its profile and the floor's syncs 4%. Neither cores nor floor nodes were tuned.

| Share of a worker, measured | Mix, with GRO | `peers.yaml`, without |
|---|---|---|
| Kernel, sending, with the receivers' part | 33% | 52%, and 10% in interrupts that free their buffers |
| Kernel, receiving and sleeping | 6% | 4% |
| Encryption | 14% | 14% |
| Acknowledgements | 17% | 9% |
| Selecting and packing | 27% | 11% |

**Roofline (extrapolated).** Kernel and cipher alone are 53% of the mix's 334 µs, or 0.41 of the release. The Goal of 0.45 would need almost free logic, and no function of the logic has more than 1.3%, apart from prefetching and copying.
On `peers.yaml` they are 80% of the worker, which bounds the ratio near 7. Ten is out of reach, and 6.5 is not: it is missed.

Tried or considered:

- **Faster recovery from shedding, without cached frames** (`experiments/faster-video-recovery.patch`). A join costs 0.4 ms at the gateway and 0.65 ms at the relay, so the benchmark's joins take a third of its CPU, and the
  guess was that the video shed then ended the search. With 3,300 viewers, 86, 61 and 99.5% of the video arrived, against 77, 75 and 99.9% without it, and the pressure oscillated. Rejected.
- **AES-GCM with VAES** is the largest step left, about 10% in both workloads (estimated), which is what 6.5 lacks. No maintained Go library without cgo was found, and the project writes no cipher of its own.
- **A shared plaintext batch** saves at most the 4% of `writeSegments`, and **prefetching across received packets** about 2%. Neither was built.

**Workers.** With 2,000 viewers of the mix for each, three runs: 372, 368, 389 and 422 µs per viewer-second with 1, 2, 4 and 8 workers (medians; worst 381, 376, 399 and 436). The generator was late in these runs.

**Starved servers collapse.** With 3,400 viewers of `bench-clean.yaml`, 13 servers on two CPUs of an oversubscribed host delivered 59 to 99% of the audio on time, and in one inspected run most handshakes failed. `278ff43` collapsed likewise.
A relay with a CPU of its own kept the audio at twice its capacity.

## ICE-TCP

Each batch started a goroutine, which wrote 2 KB at a time. The loop now writes a batch to an idle socket in one call, and queues only what is refused. `BenchmarkSendBatch -cpu 1`, three alternating runs
on a busy machine: 59, 53 and 43 µs before, and 14, 15 and 11 after. A whole relay of TCP viewers, and TCP behind a cap, were not measured again.

## A margin for T17

On fresh seeds the mix took 0.83 of the release's time (0.77 to 0.89), even after the first row below. Measured with `experiments/measure-cpu.py`; the rest is estimated from profiles.

| Change | Gain on the mix |
|---|---|
| Prefetching the state of 32 received packets together | 2% (estimated; three pairs differed by more) |
| [Fewer phases](tick-length.md#fewer-phases) | 1.5% (measured) |
| [Longer ticks and fewer acknowledgements](tick-length.md#longer-ticks-for-more-viewers) | 5% (estimated) |
| PGO, which an earlier pair of runs had rejected | 2.3% (measured, 12 pairs) |
| A busy socket leaves the epoll set | 1% (estimated) |
| A datagram buffer keeps its shard for the next viewer | 0.5%, and 1.5% on `peers.yaml` (estimated) |

Together, and with other changes to repair, they give 0.78: 0.78, 0.73 and 0.83 in three alternating pairs of four seeds. That is less than their sum. [The overload controller](overload.md#what-ended-the-peer-benchmark) gave most of T17(a)'s gain.

**Roofline.** The kernel takes 39% of a worker on the mix and the cipher 16%, so free logic would give 0.43. On `peers.yaml` they take 56 and 21%. Both Goals thus need almost free logic, or a cipher with VAES.
No well-kept Go library has one. Go's takes 340 ns for 1,424 bytes at any alignment of the data or the stack. It takes 280 ns for 1,152 bytes but 380 for 1,150, which would be worth 0.6%.

Not built: processing a lossy viewer's acknowledgements at its next visit (2%), and lazy acknowledgements every 290 ms (1%).

**Workers.** With 1,250 viewers each, 1, 2, 4 and 8 workers take 362, 363, 397 and 436 µs per viewer-second. With 2,000 each on a contended host they took 422, 411 and 417, and 8 workers delivered only three quarters of the bytes.
Whether the relay or the generator limited that run is unknown.

### The Goals

| Goal | Command | Result |
|---|---|---|
| T8 | `run experiments/ten-storms.yaml --seed 1201` | p99 of 118 ms. Ten storms of 12,000 were not run |
| T18 at 40% loss | `sim experiments/loss-40.yaml --seed 4200 --seeds 3` | 2.34 |
| T18 in Chromium | `experiments/phone-bytes.mts`, alternately | 513, 512 and 497 kbit/s against 523, 525 and 525 |

Half of the phone's bytes would need another codec than VP8, and a comparison of picture quality on real lessons. Neither was tried.
