# Getting a browser's video to the core

## Problem

The teacher sends three layers, 1.8 Mbit/s in all. The browser's carrier passed 100 datagrams/s, 0.94 Mbit/s
([browser-carrier.md](browser-carrier.md)). The design therefore had video go to the core as standard RTP simulcast,
to keep the browser's encoders and rate control.

## Options

| Option | Cost | Built |
|---|---|---|
| RTP simulcast to the core | Signalling with the core itself, since media must outlive gateways. A `PeerConnection` in the core. A second mapping of capture times, which must agree with the audio's. The teacher's event mark on each frame, through a side channel. A new negotiation at each core failover. A second repair and estimator, of which Chromium's falls to 35 kbit/s at 40% loss (design research, not reproduced) | No |
| WebCodecs, over an unreliable DataChannel | SCTP and live DTLS state in the transport, and SCTP's congestion control under ours | No |
| WebCodecs, over a video-typed transform | The packetizer cuts frames where it likes, and the browser's pacer applies its own estimate | No |
| **WebCodecs, over several audio senders ("lanes")** | A replay window for each SSRC in the transport: about 40 lines | Yes |

The first three were rejected by reasoning, without a measurement. The limit of 100 datagrams/s belongs to an audio
sender, not to a connection, and that removed the only reason for a second protocol. Browser video now takes the same
path as a Go client's: one clock for audio and video, the same marks, fencing, rate limits, repair and failover.

## Measurement

**Measured** on loopback against `web/test/echo`, on a shared virtual machine with a load average above 100. The worker
sent 30 bursts a second of full datagrams for 6 s, every 60th burst six times as large, like a keyframe. One and six
lanes alternated three times; the last row of each browser ran once. Times are to the echo.

| Browser | Lanes | Offered datagrams/s | Delivered | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Chromium 156 | 1 | 260 | 43% | 52–53 | 108–113 |
| Chromium 156 | 6 | 260 | 100% | 2.8–3.5 | 77–80 |
| Chromium 156 | 6 | 520 | 100% | 5.4 | 24 |
| Firefox ESR 153 | 1 | 260 | 43% | 52–53 | 99–108 |
| Firefox ESR 153 | 6 | 260 | 100% | 3–5 | 79–83 |
| Firefox ESR 153 | 6 | 520 | 100% | 7 | 29 |

260 datagrams/s is 2.4 Mbit/s. Neither browser paces audio senders by its bandwidth estimate, which was the risk. The p99
near 80 ms appears only in the first run on a connection, and not in the faster second run. Its cause was not traced.

## What was given up

- The encoders run at fixed rates. A narrow uplink loses whole layers instead of quality.
- Publishing video needs `VideoEncoder`.
- Each lane runs an Opus encoder whose output is discarded.

Standard RTP simulcast is still accepted, by WHIP at a gateway ([standard-endpoints.md](standard-endpoints.md)).
