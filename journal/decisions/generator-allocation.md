# Allocation in the client and the load generator

**Problem.** A viewer allocated about 200 KB a second, 78% of it in `erasure.NewDecoder`. The generator collected every few seconds, and its timers ran late in bursts.

**Decision.** A frame's payload is valid only during the call that passes it. Whoever keeps a frame copies it into a recycled buffer.
Reference counts on blocks would save that copy, but would span the merger, the player and every other sink. They were not built.

| Change | Evidence |
|---|---|
| A decoder takes one pooled buffer, and stores parity in the rows of missing shards. The merger's waiting frames are pooled too | No allocation for a repaired, reordered block (measured in a test) |
| The player copies payloads into pooled buffers | No allocation for 200 frames (measured in a test) |
| An event that has been delivered is not decoded again | No allocation for such a duplicate (measured in a test) |
| A generator's viewers share one copy of byte-equal payloads | Comparing them takes 3% of the CPU time (one profile) |
| The heap has 256 KB for each client instead of 1 MB | Not measured by itself. It grows to twice the live heap if that is more |

**Result.** The generators' median peak memory fell by 61%. Their median CPU time fell by 5%, which is about the spread between runs. No effect on lag is shown.
These runs of `classroom-bench run scenarios/relay-loss.yaml --seed 41001` (8,800 viewers, 52 s) were measured in this order on an otherwise idle virtual machine with 32 AMD EPYC cores.
Before is 0daae61 and after is 6120410c, so the figures include every commit between them. CPU wait is how long the virtual CPUs waited for the host's.

| Code | Verdict | Generators' CPU, peak memory | Servers' CPU, peak memory | Timers 16 ms late | Largest lag | CPU wait |
|---|---|---|---|---|---|---|
| Before | Passed | 716 s, 10.7 GB | 287 s, 3.0 GB | 4.5% | 377 ms | 39 s |
| After | Inconclusive | 682 s, 5.4 GB | 313 s, 3.6 GB | 8.9% | 1,052 ms | 76 s |
| Before | Inconclusive | 716 s, 9.9 GB | 312 s, 3.2 GB | 10.4% | 811 ms | 73 s |
| After | Passed | 678 s, 3.9 GB | 280 s, 3.0 GB | 1.9% | 268 ms | 7 s |
| Before | Passed | 681 s, 9.9 GB | 280 s, 3.0 GB | 2.1% | 218 ms | 3 s |
| After | Passed | 659 s, 3.8 GB | 278 s, 3.0 GB | 1.2% | 178 ms | 2 s |

Both inconclusive runs failed rows of T13 while the generator was late: 93.4% of the displaced viewers were on time before and 87.7% after, against a limit of 99.5%.
Most late timers of the latter coincided with stolen time (677,000) or full CPUs (576,000), and 55,000 with garbage collection.
In the two passing runs after the change, 165,000 and 104,000 coincided with full CPUs, and 31,000 and 23,000 with garbage collection.

Two earlier profiled runs of `bench.yaml` overloaded their four CPUs of a shared machine, and
they cannot be compared: 1,500 viewers before the changes had 38% late timers and took 119 CPU seconds, and 1,000 viewers with the buffer changes had 14% and took 110.

**What remains.** The second profiled run still allocated 25 KB per viewer-second: growing pools and queues, decoded events, the publishers' frames, the checker's marks and handshakes.
It kept 300 KB per viewer alive, of which 84 KB were pooled buffers. Its CPU time went to routes and acknowledgements (18%), playout with the payload checks (17%),
received datagrams (14%), system calls (13%), the checker's evaluation (9%) and prefetching (8%).
The roofline is about 350 µs per viewer-second (estimated), for system calls, decryption, checksums and the link model. No change has yet aimed at the target of 650 µs, and `relay-loss.yaml` measures about 1,480 µs.

**Causes of lag.** Every 100 ms a generator samples its collector, its loops and its CPUs. A late timer counts for each condition that held in its interval or the one before.
The report also gives the share of the run in which each held, because a condition that always holds explains little.
