# Carrying datagrams to and from a browser

## Problem

A browser has no UDP socket, and the stream protocol needs unreliable datagrams that keep flowing at 40% loss. The
design research (not reproduced) answered 99.6% of requests within 500 ms at that loss with audio-typed RTP, against
13% with a WebSocket and 34% with an untuned unreliable DataChannel. So a datagram is the payload of an RTP packet
that the browser takes for Opus. This entry checks that choice against the real transport before the wire format
hardens.

All other figures are **measured** on loopback without loss, on a shared AMD EPYC virtual machine, with headless
Chromium 156 and Firefox ESR 153.

## Result

The format needed no change. Both browsers carry datagrams of 1 to 1,172 bytes unchanged in both directions, with a
ticket of 255 characters. The server has to mirror the payload type of the client's packets, accept any client SSRC, and
ignore RTCP.

In a Chromium session of 133 s against `classroom dev`, the page played 6,659 of 6,660 audio frames and 3,966 video
frames, none corrupt. Whether the missing frame was trimmed silence was not recorded.

## Upstream: one chance for each audio frame

A sender transform can only replace the payload of a frame that the encoder produced. The plan was a short packet time
and a queue that is drained by one datagram for each frame. It turned out that a frame need not be written when it is
read: both browsers accept frames that were held back, if they are written in order. Unused frames are therefore kept as
a token bucket.

Each variant changes one constant or line of `web/src`, and ran against `web/test/echo`. The variants alternated, three
times in Chromium and twice in Firefox; the table gives the ranges.

| Variant | Echo p50, ms | Echo p90, ms | Delivered of a burst of 64 | Sustained datagrams/s |
|---|---|---|---|---|
| Chromium, queue only, 10 ms frames | 6.4–6.8 | 10.7–11.1 | 16 | 99–100 |
| Chromium, 64 spare frames, 20 ms frames | 1.1–1.5 | 1.5–1.9 | 64 | 50 |
| **Chromium, 64 spare frames, 10 ms frames** | 1.5–1.6 | 1.9–2.1 | 64 | 99–100 |
| Firefox, queue only, 10 ms frames | 7 | 11–12 | 16 | 99–100 |
| **Firefox, 64 spare frames, 10 ms frames** | 1 | 2 | 64 | 99–100 |

The spare frames remove 5 ms at the median from every acknowledgement and clock sample. The short packet time doubles
the sustained rate and does nothing else. A burst of 16 full datagrams is echoed in 5 ms, but one of 64 takes 76 to 81 ms
in both browsers; the cause was not found.

For the protocol this means at most 100 datagrams/s on a connection, whatever their size, so chunks must share
datagrams. The participant sends 4.4 a second to its active relay, 1.0 to a standby, and 49 to its core while it only
listens on stage. The ceiling of 0.94 Mbit/s fits a student's video and not the teacher's simulcast.

## Downstream bursts

Of one burst of 256 full datagrams, Chromium received all with a bundled, inactive video section, and 98 to 115 without
it. Firefox received 104 to 131 with it. So a burst to one viewer should stay under about 100 datagrams.

## Idle cost

With one idle connection, Chromium's processes used 3 to 4% of a core once the browser had run for a minute (11 to 13%
before that), and Firefox's used 11 to 12% in its first minute. The packet time made no visible difference. Every
connection, a standby too, runs an Opus encoder whose output is discarded. The track is now paused while the bucket is
full ([browser-playout.md](browser-playout.md)).

## Size of the module

| Build | Raw bytes | Brotli bytes |
|---|---|---|
| **As shipped** | 3,436,941 | 787,700 |
| Without `synth.VerifyPayload` | 3,419,447 | 787,198 |
| With `encoding/json` linked | 3,822,187 | 853,590 |
| With `klauspost/reedsolomon` replaced by empty functions | 2,721,116 | 595,922 |

The payload check cost 0.5 KB, and left the module when the page began to play real media. A small JSON writer saves
66 KB. The erasure library, with its tables and its imports of `fmt`, `flag` and `os`, costs 192 KB, and is the first
thing to remove when the download matters more.

The module also keeps the stage and the whiteboard and tells the page what to draw, so undo and erase exist only in Go.

## What failed

- Firefox failed ICE against `127.0.0.1` with `media.peerconnection.ice.loopback` alone. Its log showed that it
  gathered only the default route's addresses. `media.navigator.permission.disabled` was a wrong guess; a granted
  microphone permission makes it gather all addresses.
- In a network namespace with only loopback, the Chromium test hung until `--allow-loopback-in-peer-connection` was added.
- playwright-core 1.66.1 cannot open a page in Firefox ESR 153, which lacks `emulation.setMediaFeaturesOverride`.
  1.64.1 can, and is pinned.
- The first test of lowering a hand took 30 s, because the demo teacher had invited the student in between. That test
  now uses a class whose teacher the test controls.

## The runtime without inlining

Bug fixes took the module to 1,031,596 compressed bytes, beyond its budget of 1,030,000. Compiling Go's runtime without inlining gives 998,408.
Under Node, the tests of `stream` and `playout` then take the same CPU time within the noise of a shared machine (5.8 to 7.4 s against 5.9 to 7.7 s, and 1.3 to 2.0 s against
1.5 to 1.8 s). Those of `feed` take 15 to 70% more. No phone was measured. Other packages without inlining, and Brotli's parameters, changed
the size by -3 to +12 KB. The previous garbage collector saves 7 KB.
