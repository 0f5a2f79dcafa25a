# A handshake without a DTLS connection

**This is an experiment, and not in the product.** Commit `d1be41c4` has the state machine, and `c5fe51b5` runs it in the event loop. It was taken out again, because the project leaves
security protocols to well-kept libraries.

## Problem

A handshake took 0.7 ms of a relay's CPU and allocated 98 KB, and as much again in a Go client. Only a third of that was P-256. Each one built a whole `dtls.Conn`,
with its goroutines, caches and receive buffers, and discarded it after exporting the keys. The transport also had to read the master secret from a key log,
and the server's random from the passing datagrams.

## Options

| Option | Result |
|---|---|
| Tune `dtls.Conn` | No allocation site exceeded a tenth, and the library has no setting for them |
| A state machine on the library's message formats, key derivation and record cipher | Below |
| Our own formats and key derivation too | Not built. The library's PRF makes a quarter of the remaining allocations, but takes little time |
| Resumed sessions | Not built. A browser's peer connection does not offer them, so only the load generator would gain |

[An earlier entry](handshake-admission.md) refused to put new code into the handshake. What speaks for it is that the transport needs one suite, one curve and
mutual authentication, so each end is a table of five or six messages without a branch. No message can be skipped, which is the usual fault of a TLS state machine.
The tests compare the keys with those of `dtls.Conn` in both roles, change single bits of every flight, and omit the client's signature. The browser tests connect
Chromium and Firefox. No cryptographer has reviewed it.

## Measurements

`BenchmarkHandshakeBurst`, measured on one CPU of a busy, shared machine, in three alternating runs:

| | Server's CPU time for each | Allocated | Connections a second |
|---|---|---|---|
| `dtls.Conn` | 731, 676, 650 µs | 98 KB | 1,136, 1,259, 1,354 |
| State machine | 512, 509, 466 µs | 44 KB | 1,030, 1,487, 1,660 |

P-256 now takes three quarters of the state machine's time, so little more can be gained there.

## Where it computes

Handshakes first kept their own threads. Admission limited their rate, but two thirds of the work follows a round trip after the start, and the kernel splits a CPU evenly between threads.
So a crowd took half of a worker's CPU before its idle share showed that.

Each computation takes under 0.2 ms, so the event loop now runs them itself: for 4 ms whenever it has nothing else due, and otherwise for an eighth of its time.
Measured once each, with 1,400 viewers of `carrier-outage.yaml` and its four relays on one CPU of a busy machine:

| | Own threads | In the loop |
|---|---|---|
| A relay's lag after the short outage | 149 ms | 162 ms |
| After the long one, which needs new connections | 504 ms | None |
| `BenchmarkHandshakeBurst`, three runs (`dtls.Conn`: 675 to 739 µs, 1,183 to 1,262 a second) | 414 to 483 µs, 1,606 to 1,945 a second | 390 to 443 µs, 1,754 to 2,005 a second |

That commit also has a fault. It counts the loop's minimum share for handshakes, 11%, as idle time, and a relay is full only below 10%. So `overload.yaml` collapsed at full size:
nobody was told to wait, and admitted viewers on clean links got 63% of the audio.
