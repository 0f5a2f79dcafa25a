# A phone's time to the first audio

## Problem

From opening the link, a student waited 25.4 s at 400 kbit/s, 8.2 s at 1.6 Mbit/s, and 2.6 s with a full cache (`make bench-phone`, measured).
The module had 1,013 KB, and everything else waited for it. An earlier figure of 4.5 s with a full cache came from busy CPUs.

## The limit

With a round trip of 150 ms, TCP and the page take two round trips. The join request, ICE, DTLS 1.2 (two) and the subscription take five.
TCP delivers 48 and 193 KB/s on the two links, and a first visit was 505 KB before the changes under [The full cache](#the-full-cache).

| Case | Calculated limit | Measured |
|---|---|---|
| 400 kbit/s: the bytes, and the three round trips that they cannot hide | 11.0 s | 12.1 s |
| 1.6 Mbit/s | 3.1 s | 3.8 s |
| Full cache: six round trips, and no CPU time | 0.9 s | 1.6 s |

The goals of 5 s and 2 s need about 200 KB. Go's runtime alone is 40% of the module's code, so they need another compiler.

## The module

Each row adds to the one above. Sizes are measured, after Brotli. 100 KB are 2.1 s at 400 kbit/s.

| Change | KB |
|---|---|
| Before | 1,013 |
| The erasure code computes its tables, and drops the library with `fmt` and `flag` | 859 |
| SHA-256 and AES come from the host's `@noble` libraries, which drops the FIPS module. The worker grows by 7 KB, with the unpacker | 796 |
| Packing (`web/src/worker/unpack.ts`) | 606 |
| Stripping names, lines and the tracer (`web/build/strip.ts`) | 434 |
| New features | 443 |
| No diagnostics in the runtime (`runtime-overlay.ts`), and no unused types (`strip-types.ts`) | 355 |
| New features | 372 |

The last cut was measured only as a whole: the code lost 29 KB, the types and strings 42, and the other tables 16.

Packing gains 130 KB on the code, by predicting return addresses, branch depths and jump targets. It gains 60 KB on the data, which Go's linker
cuts into a segment at every eight zeros. Unpacking takes 50 to 80 ms in the worker on a server's core, and rules out streaming compilation.
The benchmark does not throttle workers, so a phone will lose more there.

What did not pay:

| Option | Result |
|---|---|
| `wasm-opt -Oz` | 8% less code, but 10 KB **more** after Brotli |
| A separate stream for each kind of immediate | Tables gain 1 KB and jump targets 4, which are kept. Offsets gain 6, addresses 2; calls lose 2, and locals 17 |
| No inlining anywhere; also no checks in the runtime; the previous garbage collector | 3, 7 and 5 KB |
| TinyGo | Not tried: it comes through neither npm nor Go |
| Audio over WHEP or HTTP until the module has loaded | Not built: a second player, and a stream from a gateway for every joiner |

## The critical path

An inline script requests the module. The worker, the certificate and the AudioContext are prepared in the lobby. A
student's join request leaves at the tap. The main thread dials the first relay 2.5 s before the download's expected end, and the
participant adopts that connection. The time from the module's last byte to audio fell from 1.7 s to 0.45 s. The service worker starts the page's script
at 80 ms instead of 390. The other changes were not measured one by one.

Wrong turns:

- Dialing at once. The connection then sat idle for 5 s at 400 kbit/s, close to the relay's timeout, and was dialed again: 13.3 s.
- Requesting `worker.js` after the module. BBR's start overflows the link's queue, and the script took 1.6 to 1.8 s: 5.1 s at 1.6 Mbit/s.
- Building the room before `setRemoteDescription`. The dial waited 0.5 s for the layout, and a full cache gained nothing.
- A browser as the teacher, on four shared CPUs. Its encoders delayed the phone, and sent 17 to 23 frames a second.

## The full cache

With a full cache the ratio was 0.61, and the Must is 0.5. The lobby appears at 0.6 s, of which 0.3 s are the AudioContext and the first peer
connection on the throttled thread. The five round trips after the tap take 0.95 s with the playout. Joining before the tap would hide more,
but then merely opening a link would end the student's session on another device. DTLS 1.3 would save one round trip.

Two later changes were measured only on four shared CPUs, three alternating runs each:

| Change | Full cache, s |
|---|---|
| The peer connection is prepared during the join request, and the class's description takes the open connection | 1.86 to 2.05 before, 1.67 to 1.82 after |
| The lobby formats small numbers without locale data, which a profile showed at 100 ms | 1.46 to 1.64, against 2.17 to 3.02 for `0daae61`: still 0.64 |

While other processes filled those CPUs, a series had 1.6 to 3.3 s against 2.8 to 3.4, which is no gain. New features had by then taken the module to 443 KB,
and the ratios with an empty cache to 0.49 and 0.48.

A trace then showed the main thread busy from the first script until the handshake's end. These changes followed. Their effects are from
single runs on three shared CPUs, so they are rough.

| Change | Effect |
|---|---|
| The inline script requests the class's description, and the service worker's revalidation has a low priority | The reply arrives about 200 ms after that script, not 320 |
| The worker reads the stored module as a blob | 3.6 MB no longer pass through the main thread. Not timed alone |
| The room is built only once ICE has started | ICE's state changes 20 to 150 ms after the join's reply, where it often took 400 |
| The connection's tooltip is formatted on demand | 105 ms less on the main thread |
| The relay is the DTLS client of the first dial | ICE and DTLS take 340 ms, not 510 |
| The ticket is requested at the tap | With an empty cache at 1.6 Mbit/s its reply takes 0.2 s, not 1.3 s behind the download |

The reversed handshake had a trap. The browser now sends the final flight, and repeats it only if the node's repetition has new record numbers.
With the loop's byte-identical repetitions, one of 15 joins at 40% loss took 7.6 s. Now pion repeats the flights of these handshakes. The slowest
of 25 such joins takes 2.5 s, the same as without the reversal. Only Chromium was tried, and every later dial keeps the usual roles.

On idle CPUs a full cache then took 1.12, 1.15 and 1.24 s against 2.06, 2.28 and 2.30 (measured). The ratio of 0.505 still missed by 11 ms.
Six round trips are 0.9 s of it: TCP, the description, the ticket, ICE, DTLS and the subscription.

## Overlapping the description and the ticket

A packet trace left little else to cut: the relay's polling adds 67 ms over three replies, and playout 60 ms. So one round trip had to overlap
another. These are measured on three shared CPUs without throttling, where the page took about as long as a throttled one on idle CPUs.

| Option | Full cache, ms |
|---|---|
| Before | 1,145 to 1,199 |
| Request the ticket before the tap, and use it for 5 s (`experiments/ticket-prefetch.patch`) | 1,112 to 1,147 |
| Show the lobby at once with the last title and recording notice of that class name, and request the list of gateways later (chosen) | 1,004 to 1,105, and once 1,201 |

The estimate for the prefetch was 120 ms. It gained 45, because the request for the list of gateways had taken the only idle TCP connection.
It was also wrong: `pending-actions.test.ts` joins on a second device between the lobby and the tap, and the older ticket then lost. With the
preview, the ticket still dates from the tap. No node is dialed before the description has arrived, so an ended class or a new notice is never missed.
The gain needs a class name that this browser has opened last. The price is that the lobby shows for one round trip when such a class has since ended.

With throttling, the main thread then set the time. The inline script now starts the worker and the certificate, and the AudioContext follows the
join request. At half the speed on busy CPUs, that took 1,529 to 1,738 ms down to 1,365 to 1,493.

`make bench-phone` then measured 1,059, 1,064 and 1,106 ms against 2,632, 2,734 and 2,845. The three pairs ran side by side on 8 CPUs each, while
another benchmark filled the remaining 8. That probably slowed `0daae61`, which depends more on the CPU.
