# Wake-ups, and the collapse under overload

**Problem.** With 24 viewers, the 13 servers of `bench-clean.yaml` used 1.6 cores. On this virtual machine (32 CPUs of an
AMD EPYC, Linux 7.3, Go 1.26) a timer or the wake-up of an idle CPU leaves the guest. `perf` put 35% in the task switch and
23% under the Go runtime's monitor thread, which woke 3,000 times a second in every relay. A loop that blocks in `epoll_pwait2`
never passes through the scheduler, so the monitor takes its processor every 10 ms, and after each such success it
polls at 20 µs for 50 rounds.

## Each change by itself

Measured on an otherwise idle machine: `bench-clean.yaml` cut to 16 s, with 700 viewers who join over 6 s. Each row adds one
change to the row above. The rows ran side by side, each with two CPUs for its servers. CPU seconds, median of three
runs, and the worst in brackets.

| Change | Relays | Floor | Cores | Gateways | All servers | Generator |
|---|---|---|---|---|---|---|
| Baseline | 15.6 (15.9) | 5.8 (5.8) | 4.1 (4.1) | 1.5 (1.5) | 27.0 | 17.6 (19.0) |
| Generator loops wake every 1 ms | 15.4 (15.5) | 5.8 (5.9) | 4.1 (4.2) | 1.5 (1.5) | 26.7 | **15.3** (17.2) |
| Relays wake every 5 ms, cores every 2 ms | **9.3** (10.3) | 6.5 (6.6) | **2.5** (2.9) | 1.6 (1.6) | 19.8 | 15.1 (16.9) |
| Control keepalives every 2 s, not 100 ms | **8.4** (9.4) | **5.4** (5.6) | 2.5 (2.7) | **0.7** (0.7) | 16.9 | 15.2 (16.7) |
| Floor nodes on one processor; flights repeated by the loop; short time slice for cores | 8.3 (9.3) | **4.4** (4.6) | 2.6 (2.9) | 0.7 (0.7) | 15.9 | 14.7 (16.9) |
| Clean tick of 80 ms ([tick-length.md](tick-length.md)) | **7.7** (8.6) | 4.4 (4.6) | 2.6 (2.8) | 0.7 (0.7) | 15.3 | 14.4 (15.9) |

The three changes of the fifth row concern one role each. The second row shows that the servers' gain does not come from
cheaper receivers.

- **Moderation.** A loop with traffic sleeps to the next multiple of its interval without watching its sockets, in a raw system
  call that keeps its processor. The monitor then settles at 10 ms. It costs half an interval per hop on average: 1 ms at a
  core, and 2.5 ms at a hub and at an edge. Sends between nodes merge, so it costs no bytes.
- **Keepalives.** An idle control connection caused four wake-ups every 100 ms. The 600 ms timeout now starts at a write, so
  a dead path under traffic is noticed as soon as before. An idle one is noticed within 2.6 s, or 600 ms after its next message.
- **The cores' time slice** saves no CPU time. It is meant to keep a relay's burst from delaying the stage, and that gain was
  not measured by itself.

A second series, 2,000 viewers for 40 s and one relay with 700 viewers of the reference mix, three alternating runs:

| Change | Before | After | Decision |
|---|---|---|---|
| Raw system calls on control connections; floor nodes | 9.7, 9.8, 9.8 | 8.9, 8.9, 9.0 | Kept. Gateways: 1.8 to 1.6 |
| Caching each lane's first origin, to which `perf` charged 4%; relay | 12.0, 12.4, 12.9 | 12.4, 12.5, 12.9 | Rejected. The cache miss only moves to the next access |
| Huge pages for the relay's heap | 12.4, 12.5, 12.9 | 11.9, 12.1, 12.3 | Rejected: 3%, and it relies on how the runtime reuses addresses |

The rejected changes are in `experiments/cache-and-heap.patch`.

Tried only under heavy outside load, where wake-ups are cheap: `GODEBUG=schedtrace` with a long period, which keeps the monitor from
sleeping and so from being woken, saved 12% on floor nodes, but needs the process to execute itself again. Not tried:
parking the loop in the runtime's poller, whose timers wake a second thread; and AF_XDP, which needs privileges and has no segmentation
on loopback or veth.

## The collapse

After these changes, 2,000 viewers needed 1.5 of the two CPUs, and yet two of three runs failed. With 3,000, only 32 to 42%
of the teacher's audio was on time, and egress fell to less than half. A relay that had fallen behind once never recovered.

1. **Wrong guess: handshakes.** pion encodes and caches a flight again for each retransmission, which took a quarter of an
   overloaded relay, because reconnecting viewers kept 512 handshakes waiting. The loop now repeats the bytes, and drops duplicate
   datagrams before pion. That was worth doing, but the figures above were measured after it.
2. **The cause: starved feedback.** One relay had sent 1.07 million datagrams, repaired 780,000 chunks and lost 29,000 packets from a
   16 MiB receive buffer. An iteration served up to 128 viewers, but read only 32 packets. Acknowledgements queued for seconds, so
   every packet timed out, repairs asked for prompt acknowledgements, and viewers without heartbeats failed over to relays in the
   same state. Shedding video cannot help, because the repairs are audio.

An iteration now reads up to 1,024 packets of a socket. With 3,000 viewers on a busy machine (one void run), 99.7% of the teacher's audio was on
time while video was shed, the same relay repaired 34,000 chunks, and its buffer lost nothing. On the idle machine, 2,000 viewers then met T1 and T2
in six of six runs, on 1.37 CPUs. Four of those runs failed T6 by one or two frames of one speaker.

## Preemption, and the relay's interval

A loop that waits in raw system calls never passes through the scheduler, so the runtime preempted it every 10 to 20 ms with a signal, and woke a second thread.
`runtime.Gosched` wakes one too. `runtime.goyield`, which Go keeps for other modules, does not. It saves 3 to 4% of a loaded relay (measured).

Relays now wake every 10 ms, which saves 3% on the mix and nothing on `peers.yaml`, and adds 2.5 ms to each relay hop. Cores stay at 2 ms, because their timers of 10 and 20 ms would be rounded up.
