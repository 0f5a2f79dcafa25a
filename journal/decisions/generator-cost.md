# The load generator's CPU time

**Problem.** A viewer-second cost 1,480 µs in `relay-loss.yaml`, and runs of 8,000 viewers filled 32 CPUs. The target is 650 µs.

## Result

**The targets of 650 µs and 250 KB are missed.** The median CPU time fell by a third, and the generator is still late while 8,000 viewers fail over.
These runs were measured in this order on a virtual machine with 32 AMD EPYC cores. They are the first 40 s of `relay-loss.yaml` with seed 41001, in which joins and the failover
weigh more than in the whole. Before is c00c6100 and after is b32e114d, which also has cheaper handshakes and relays, and no longer counts the generator's start.

| Code | Verdict | Generators, µs a viewer-second | Peak KB a viewer | Timers 16 ms late | Largest lag | Wait for the host's CPUs |
|---|---|---|---|---|---|---|
| Before | Inconclusive | 1,922 | 507 | 5.7% | 1,091 ms | 1 s |
| After | Passed | 1,251 | 409 | 0.6% | 78 ms | 0 s |
| Before | Passed | 1,773 | 408 | 1.6% | 263 ms | 0 s |
| After | Passed | 1,280 | 399 | 1.2% | 97 ms | 1 s |
| Before | Failed `lost_events` and T13 | 2,009 | 574 | 13% | 1,396 ms | 15 s |
| After | Inconclusive | 1,707 | 460 | 13% | 1,018 ms | 11 s |

At 7a68661c, one run with `--shared-sockets` took 1,242 µs, and a profiled one without, on a busier host, 1,426.

## Each change by itself

These are measured with 600 or 800 viewers of the reference mix in two generators, for about 20 s with the joins, on four CPUs of a shared machine.
The figure is the generators' CPU time divided by the servers' in the same run, which corrects for the machine's speed. Compare only within a row.

| Change | Before | After | Gain |
|---|---|---|---|
| [Coalesced frames, and no batch for timers that only play](client-schedule.md) | 1.80 | 1.57, 1.55 | 13%. Batches fall from 29 to 16 a viewer-second |
| The audience's loops wake every 4 ms instead of 1 | 1.57, 1.55 | 1.48 | 5% |
| A burst runs as soon as it is read, and the time to map the heap is no longer counted | 1.67 | 1.42 | 15%, of which about 5 points are the accounting |
| Checksums on arrival, in place of a comparison then and a checksum at playout | 1.45 | 1.45 | None shown. The profile's share fell from 6 to 4% |
| Prefetching of connections, keys and short slices, and a scan by cached layouts | 1.45 | 1.44 | None shown |
| Those two, and a viewer runs before the next socket is read (side by side) | 1.39, 1.38 | 1.26, 1.26 | 9% |
| *Rejected:* optimization with the generator's own profile (side by side) | 1.29, 1.28 | 1.34, 1.29 | None |
| *Rejected:* no prefetching of the client, now that it is visited less often (side by side) | 1.39, 1.33 | 1.44, 1.43 | It still saves 5% |

- **Wake-ups.** In a virtual machine, a sleep exits to the host twice. The interval delays a packet by up to 3 ms in each direction, which can only worsen a figure.
  The loops of teachers and volunteers keep 1 ms.
- **Bursts.** Neither the link's queue nor its jitter lets a packet overtake another. So once a burst is read, no unread packet can arrive before its end,
  and the viewer can run to that time at once, at most 160 ms ahead. Its calls keep their times, and its packets wait in the link model until they are due.
  A viewer that dials, fails over or waits for an answer is batched as before. Most batches now have no timer, so the share of late timers rests on 5 timers a viewer-second instead of 29.
- **Checksums.** Each viewer still computes the checksum of every payload that it has decrypted and restored.
- **Wrong guess:** the player and the routes had 37% of the profile, so a sixth of the calls would save 30%. Much of that was the first access to memory, which moved to the remaining calls.

With storms, the same servers were run twice with and twice without coalescing, early bursts and the longer wake-up. The ratio was 1.25 and 1.30 against 1.73 and 1.79.
Rows of T1, T2, T3, T8, T16 and T18 differed by about their spread between runs. Clean hands took 174 and 166 ms at p99, against 154 and 166.
T7's drift at clean viewers now includes the coalescing, and is about 20 ms.

## What remains

This is one `perf` profile of 800 viewers on shared sockets, with 1,094 µs a viewer-second on the loaded machine.

| µs | Where |
|---|---|
| 235 | Kernel: 100 for sends, which include the delivery to the relay, 55 for receives and 66 for sleeps |
| 177 | Parsing, restoring, merging and checksums |
| 143 | The player and the checker |
| 141 | Acknowledgements and routes, with those of the unbatched stage |
| 98 | Prefetching |
| 69 | Decryption |
| 231 | Link model, transport, actor and runtime |

Apart from system calls, prefetching and AES-GCM, no function has over 2%. Frames stored as runs and a checker of intervals were not built. They address at most the 143 µs and
a part of the 177, and the player would need a second path. A generator that holds part of a class evaluates its frames after the run, so that work delays no timer.

## Timers that did not fire

Once handshakes ran inside the loops, the generator's first joins were up to 800 ms late in about one run of three, which voided it.
The first guess, too few processors, was a fault too, but not this one. A loop that stopped parking ran on the thread that had waited in the runtime's poller,
and that thread was also the one that watched the timers of idle processors. The loop never woke another, so a `time.Sleep` of 30 ms could last over 3 s (measured in a test).
The handshakes' goroutines had hidden this. Relays and cores use the same poller. A loop now calls `runtime.Gosched` once when it stops parking.

## A second attempt

**The targets are still missed, and this attempt gained 2 to 4%.** These runs were measured in this order on 32 CPUs: the first 38 s of `relay-loss.yaml` with seed 41001.
Before is 70adcd18. All six were late through the failover, which raises both figures, and none has the [rule for late reads](generator-lag.md). The small heap had 192 KB a viewer,
and was collected at 1.5 times the live heap.

| Code | µs a viewer-second | Peak KB a viewer | Timers 16 ms late | Largest lag | Wait for the host's CPUs |
|---|---|---|---|---|---|
| Before | 1,658 | 696 | 38% | 4.1 s | 206 s |
| After | 1,669 | 715 | 32% | 2.8 s | 133 s |
| Before | 1,651 | 605 | 26% | 1.9 s | 42 s |
| After, small heap | 1,610 | 464 | 17% | 1.2 s | 13 s |
| Before | 1,674 | 580 | 19% | 1.3 s | 10 s |
| After, small heap, `--shared-sockets` | 1,555 | 347 | 13% | 0.6 s | 16 s |

The first run failed `lost_events`, with a lag longer than its drain of 3.8 s. The others were inconclusive.

**The work.** One viewer-second of the reference mix is 121 KB in 98 datagrams, 153 audio and 57 video frames, 15 reads, 14 sends, 13 batches, 89 calls of the player, 17 updates of the
routes and 10,800 prefetched cache lines in 1,900 ranges (counted with 300 viewers).

**The roofline.** In a profile with 1,430 µs, the kernel's sends, reads and polls took 290, AES-GCM 58, checksums 27 and the link model 20. No design with a socket for each connection avoids
those 400 µs, which leaves 250 for the client, the checker and the loop. They take 1,030, and no function but the prefetch has over 2%. AES-GCM ran at only 2.3 GB/s there,
so the host's other guests decide much of any figure: the same code took 1,024 µs in a quiet minute. Between 40 and 400 viewers, each further one cost 990.

| Change | Result, side by side with 400 or 500 viewers unless counted |
|---|---|
| One `stream.Workspace` for each loop, no prefetch of certificates, coalescing by slot, idle slots skipped, a slice of sockets | 2% together, with a noise of 1%. 13% fewer prefetched lines |
| A viewer stays steady through a saturated relay's tick of 180 ms | Not measured. That tick had caused 2.4 of 19 updates of the routes a second in one count |
| Classes with quizzes are batched, except while a quiz is about to appear | Not measured. They had none of the first table's gains from steady batches |
| `--shared-sockets` | 4% |
| *Rejected:* prefetching in parts of 4 KB between a burst's decryptions | None. The guess is that page walks, and not the loads, are the cost |
| *Rejected:* waking every 12 ms instead of 4 | 4%, for up to 8 ms more delay each way |

**Memory.** A viewer keeps 110 to 120 KB alive until the generator is late, and up to 290 then. The rest of the peak is room for garbage, of which each handshake leaves 100 KB. The small heap
was collected 11 times instead of 6, and a fifth of the late timers met a collection instead of a ninth. It was not kept, because lag limits the runs and memory does not.
A heap of 1 MB a viewer saved 3% of the CPU time through a failover, but 12 and 21% of the timers were late with it, against 13 and 21% (two pairs, side by side).

**The peak.** A failover takes 1.8 times the steady CPU time for about 3 s. Handshakes, which have their own threads, are 15% of that peak, and collections about 3% (one profile).
