# Screen share, and a still screen

## Problem

Text needs resolution, a screen is mostly still, and no viewer's request may reach the encoder. But relays need a keyframe every 4 s for joiners, and a keyframe
of text is 30 to 60 KB: a third of a 400 kbit/s link for a picture that has not changed.

## Where the screen travels

| Option | Verdict |
|---|---|
| An eighth slot, beside the camera | Not built. It changes every track set, the layer choice and the stamping rules, and a narrow link cannot carry both |
| The camera drawn into a corner of the screen | Not built. The screen would never be still |
| **The camera's layers, with a flag in each frame** | Chosen. Invariant 4, priorities and failover need no new code. The face is not seen meanwhile |

A viewer without video must learn of the share too. An event would need floor control and would outlive a crashed teacher, so the teacher's audio carries the flag.

## A still screen

| Option | Verdict |
|---|---|
| No keyframes while still, and relays keep the last one | Not built. Buffers and mergers drop frames by age and sequence, so each would need an exception |
| A keyframe every 3 s to everyone | 125 to 154 kbit/s |
| **The same keyframe again, and an empty frame in its place for viewers who have it** | Chosen: 12 to 15 kbit/s. The relay compares bytes, so the format has no further flag. Nodes and the teacher's uplink still carry every repeat |

Each change by itself, simulated at 400 kbit/s and 40% loss, as the mean of five samples (`go test -v ./internal/harness/classtest -run F4Still`):

| | Joiner | New picture |
|---|---|---|
| As built | 2.9 s | 3.0 s |
| Without the empty repeats | 3.9 s | 4.4 s |
| A late picture is not shown | 2.8 s | 4.2 s |
| Upper layers offered at their mean rate, not at that of a keyframe in 400 ms | 3.2 s | 3.2 s |

The last is within the noise here. At 25% loss it takes the joiner from 2.0 to 2.6 s, and on an uncapped link with 40% loss it is *better* without it (0.4 against 0.8 s).
It stays for the narrow links.

## The encoder

Chromium's VP8 encoder on 44 lines of code, captured at 1920×1080 (measured):

| Layer | Keyframe | A scroll by five lines | PSNR of the keyframe |
|---|---|---|---|
| 1280×720, 150 kbit/s | 47 KB | 28 KB | 33 dB |
| 1600×900, 450 kbit/s | 49 KB | 39 KB | 31 dB |
| 1920×1080, 1,200 kbit/s | 58 KB | 59 KB | 30 dB |

The lowest layer is legible. `contentHint`, `bitrateMode` and `latencyMode` changed these keyframes by at most 1 KB.

- **The encoder does not keep its rate.** With a real capture of a scrolling tab, the layer of 450 kbit/s ran at 636, and a viewer that had moved down to the layer
  of 150 got 606 over the same period. The schedule now skips pictures: 451 kbit/s at 1.6 frames a second, against 2.1 before. A still tab took 8 kbit/s (measured, one run each).
- A capture can deliver frames of a still screen, so the page compares pixels.
- The only picture of a still screen can arrive before the shown page of the board, and must then not be shown. So the decoder keeps it, and the next empty frame shows it.
- A WHEP player cannot ask for the picture, so the gateway repeats the keyframe to all of them every 2 s. A still screen is not cheap there.
