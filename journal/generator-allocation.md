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
| The heap has 256 KB for each client instead of 1 MB | Not measured. It grows to twice the live heap if that is more |

**The effect on CPU time, resident memory and lag has not been measured.** Both profiled runs of `bench.yaml` overloaded their four CPUs of a shared machine, and
they cannot be compared: 1,500 viewers before the changes had 38% late timers and took 119 CPU seconds, and 1,000 viewers with the buffer changes had 14% and took 110.

**What remains.** The second run still allocated 25 KB per viewer-second: growing pools and queues, decoded events, the publishers' frames, the checker's marks and handshakes.
It kept 300 KB per viewer alive, of which 84 KB were pooled buffers. Its CPU time went to routes and acknowledgements (18%), playout with the payload checks (17%),
received datagrams (14%), system calls (13%), the checker's evaluation (9%) and prefetching (8%).
The roofline is about 350 µs per viewer-second (estimated), for system calls, decryption, checksums and the link model. No change has yet aimed at the target of 650 µs.

**Causes of lag.** Every 100 ms a generator samples its collector, its loops and its CPUs. A late timer counts for each condition that held in its interval or the one before.
The report also gives the share of the run in which each held, because a condition that always holds explains little.
