# Transport: the send path, the event loop and handshakes

All figures are measured unless marked, on a shared 32-core AMD EPYC virtual machine (Linux 7.3, Go 1.26),
over loopback, while other builds ran (load average 5 to 38). Compare within a table only.

## Cost of a send

Problem: 2,000 viewers per core at 1 Mbit/s leaves 30 µs per viewer for each 60 ms tick, in which about
7 full datagrams are due. The design research (not reproduced) gives 41 µs per packet for a pion
`PeerConnection` and 10 µs for `sendto`, so only segmented sends can fit.

`BenchmarkViewerSend`: 1,000 viewers with real handshakes and one socket each; µs per send of full
datagrams, range of three runs.

| Datagrams per send | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| `UDP_SEGMENT`, receivers with GRO | 6.0–7.5 | 7.9–9.5 | 10.4–11.8 | 14.9–15.6 |
| `UDP_SEGMENT`, receivers without | 7.1–8.1 | 12.7–14.5 | 20.0–22.4 | 33.8–35.1 |
| `sendmmsg` alone | 7.0–8.6 | 24.3–25.2 | 46.1–46.9 | 82.8–85.5 |
| Receiver's own cost, with GRO | 3.3–5.5 | 6.4–8.9 | 9.3–11.4 | 14.9–15.8 |
| Receiver's own cost, without | 4.8–6.0 | 9.7–11.7 | 16.8–19.1 | 30.0–32.7 |

A send is about 6 µs plus 0.6 µs per datagram (1.8 without GRO). One feedback packet costs the worker
1.9 to 2.1 µs. Extrapolated from 8 datagrams per 60 ms, the transport alone allows 5,600 viewers per core
with GRO receivers, 3,000 without, and 1,300 without segmentation. These are upper bounds: one thread
steps both sides, so no send has to wake a receiver, and the relay's own work is absent.

An open connection is a 568-byte struct plus two ciphers, its username and map entries. The heap grew by
3.3 KB per connection over 4,000 connections, including buffers that the wave of handshakes enlarged.

## Handshakes beside forwarding

Problem: a wave of reconnects must not delay audio. A loop blocked in `epoll_pwait2` keeps its Go
processor, and once it has lost that processor it queues behind every runnable handshake goroutine.

Experiment (a throwaway two-process test): a one-worker server pinned to one CPU runs a 2 ms timer with
0.6 ms of work, and 4,000 clients on three other CPUs dial at once. Three alternating runs.

| Variant | Timer lag p99, ms | Maximum, ms | All connected, s |
|---|---|---|---|
| `GOMAXPROCS` 1, one handshake computes at a time | 33, 34, 37 | 79, 63, 62 | 7.3, 8.1, 8.1 |
| `GOMAXPROCS` 2, no limit | 76, 93, 110 | 149, 144, 125 | 5.7, 3.3, 3.0 |
| **`GOMAXPROCS` 2, one at a time** | 12, 11, 13 | 25, 31, 33 | 6.6, 5.7, 6.0 |

Both measures are needed. Without the limit the wave ends sooner, partly because the handshakes take the
timer's CPU: it fired 360 to 780 times, against 1,600 to 1,800. Audio has priority, so the limit stays. With no
handshakes the lag is 0.1 ms at the median with either `GOMAXPROCS`, and the idle cost is the same.

The limit is a semaphore in the `net.PacketConn` given to pion/dtls, held from the return of `ReadFrom`
until the next call. Limiting whole handshakes instead would let round trips, not CPU, bound the rate.

Wrong guess: that a spare processor would be enough. The first version had a p99 of 13 and 25 ms in two runs,
and 15 ms with the collector off. Its profile showed 27% of the process in `sendmmsg`, sending repeated
flights. Four changes followed, measured only together (1.55 to 1.65 ms of CPU per handshake, down to 1.15
to 1.36): the copies of a flight are one segmented message; a handshake that waits for the semaphore does
not retransmit; the final flight is repeated 5 times, not 10; a dialer that waits for its own pool sends no STUN.

Still open: about 650 handshakes per second on one shared CPU is far from 8,000 in 2 s. Bare pion/dtls costs 0.62 ms
(design research, not reproduced) and allocates most of the 160 KB per handshake, so the rest is STUN,
retransmitted ClientHellos and collection. A wave has to be spread over relays and cores.

Not tried: parking the loop in the runtime's poller with a timerfd. It adds system calls to every wait.

## Handshakes under loss

600 dials, 100 ms round trip, independent loss in both directions, time to `HandleOpen`, three runs.
Without loss the median is 0.30 s (three round trips) in both variants.

| Copies of each flight at 40% loss | p50, s | p99, s | Server bytes per handshake, without loss |
|---|---|---|---|
| One | 0.63, 0.67, 0.62 | 1.48, 1.41, 1.41 | 2,100 |
| **Server three, dialer two** | 0.54, 0.51, 0.53 | 1.30, 1.21, 1.18 | 4,900 |

Most of the gain over the 5.7 s of default timers (design research, not reproduced) must come from the fixed 100 ms
timeout, which both rows have. The copies should matter more to browsers, whose timers back off; that is not measured.

A DTLS cookie would prove the address, at the price of a fourth round trip. Instead the handshake starts only after an
authenticated STUN request, and the server sends at most three times what it received.

## Closing

A connection could say goodbye inside SRTP, but a browser sends and understands only DTLS `close_notify`, and an
unauthenticated alert would let anyone end a session. Keeping the DTLS connection costs goroutines. So each
connection keeps the 40 bytes of DTLS record keys. pion/dtls does not export them: the master secret comes
from its key log writer and the server random from the ServerHello. `State.RemoteRandomBytes` looked right
but omits the first four bytes.

## Kernel details

- `SO_RXQ_OVFL` reports drops only with a later packet, so the tail of a burst would go uncounted. A read that may have
  emptied a full buffer also asks `SO_MEMINFO`.
- A socket that sets `SO_REUSEPORT` before `bind` can silently share another server's port. The first worker sets it afterwards.
- On a connected socket, an ICMP error fails the next send without attempting it, so that send is retried once.

## Repeats that lengthened the queue of handshakes

In a cold reconnect of 8,000 viewers, a flight waits for seconds at either end. Each waiting client repeated it 20 times a second, and the server answered
in kind. In a profile of those seconds, the clients' sends took more CPU time than both ends' cryptography: 15% against 9% of 32 CPUs.

A flight that is unanswered for 1 s is now repeated every 500 ms. Starting after 600 ms was rejected by calculation: bursts at 40% loss erase six rounds
for 1% of flights, and ten rounds for 0.04%.

Measured, `cold-reconnect.yaml` on one machine, hearing again at p99, clean / bad: 4.0 / 8.3, 5.1 / 7.5 and 5.5 / 7.7 s before, and 4.0 / 4.7 s after,
in one run in which only two relays survived. `docs/performance.md` has the current figures.
