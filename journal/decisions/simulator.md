# Simulator

## Problem

Repair, congestion control and handoff fail on rare combinations of link and timing. They need hundreds of runs, and each failure must replay exactly.

## Choices

- **An event queue of its own, not `testing/synctest`.** The latter gives virtual time but no replay. The state machines do no I/O, so one goroutine can call them all.
- **The boundary is `link.Network`, above the transport.** DTLS draws from `crypto/rand` and runs goroutines, so it cannot replay. The kernel models the handshake's packets instead, with constants copied from the transport, which must be kept in step manually.
- **The trace hash covers payload bytes.** It costs about 3% of a run (measured), and catches a dependence on map order even where timing is unaffected.

The first kernel expired any connection without datagrams after 30 s, and told no peer of a close. The real transport keeps idle connections alive with consent checks and sends a close alert, so that model would have closed idle standbys that production keeps. It now models both.

Without loss the modelled handshake equals the real one: three round trips. At 40% loss and a 100 ms round trip it is faster: p50 0.40 s and p99 0.85 s over 200 dials (simulated), against 0.53 s and 1.2 s (measured, [transport](transport.md)). The cause has not been found. The packet sizes are estimates, and each flight is modelled as one datagram.

## Speed

Measured on `scenarios/lesson.yaml` with 200 viewers: CPU seconds of three concurrent runs of each variant, on a machine with a load average above 30.

| Variant | CPU seconds | `Advance` calls | Verdict |
|---|---|---|---|
| As committed | 22.5, 21.6, 19.5 | 3.98 million | |
| Arrivals on access links rounded to 1 ms, so that more share one `Advance` | 20.9, 21.4, 18.8 | 3.66 million | 4% does not pay for the lost variety of orderings |
| `GOGC=800` | 21.2, 21.5, 19.1 | 3.98 million | 3%; left to the environment |

The expectation was that the binary heap would dominate and need a calendar queue. It takes 3%. The profile is flat: the kernel and the link model take about a sixth, the participants with their checks about 40%, and the relays about 27%. The kernel alone takes 0.5 µs per event with 100 clients and 0.6 to 1.9 µs with 2,000, which suggests cache misses on each client's state. Many small scenarios in parallel are therefore the fastest way to cover seeds.

## Speed

A viewer-second costs 2.5 ms with 45 viewers and 4.5 ms with 200, on a loaded machine. The profile is flat: no function has over 3%, clients take
45%, relays and cores 35%, the checker 10% and the kernel 8%. Side by side, one run each of `lesson.yaml`:

| Option | CPU seconds |
|---|---|
| 200 viewers, two seeds | 74.8 |
| `GOGC=400` | 76.8 |
| That, and huge pages | 69.7 |
| That, and `go build -pgo` with a profile from `--cpu-profile` | 63.3 |
| 100 viewers, three seeds, without and with huge pages alone | 44.5 and 46.1 |

None is kept. A suite gets cheaper by a smaller audience, since its scarce samples are handoffs and pairs on stage.
