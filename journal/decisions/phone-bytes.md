# A phone's bytes

## Problem

An upright phone used 238 MB an hour, and 22.8 in the data saver (`make bench-phone`, measured).

## Video

Chromium's real-time encoders at 360p, with a keyframe every 2 s, on one clip of 16 s: a real webcam's talking head, enlarged from 248 by 140 pixels.
It has less detail than a good camera's picture, and no better clip was at hand. VMAF's motion feature is off, because it would favor a lower frame rate.

| Codec, frames/s, rate control, temporal layers | kbit/s | VMAF | Encoding, s |
|---|---|---|---|
| Before: VP8, 30, constant, 2 | 445 | 91.5 | 1.2 |
| VP8, 15, constant, 2 | 309 | 90.6 | 0.6 |
| VP8, 15, constant, 2 | 270 | 89.6 | 0.6 |
| The same with a keyframe every 3 s | 273 | 89.9 | 0.7 |
| VP8, 15, constant, 3 | 263 | 89.0 | 0.6 |
| VP8, 15, variable, 2 | 274 | 90.6 | 0.6 |
| VP8, 15, constant, 1 | 277 | 91.5 | 0.9 |
| **VP8, 15, variable, 1** | 285 | 91.9 | 0.7 |
| VP9, 15, constant, 2 | 217 | 85.8 | 1.1 |
| AV1, 15, constant, 2 | 192 | 88.5 | 1.3 |

Half the frame rate alone was not enough. The second temporal layer costs two points, and only the lowest layer is ever thinned, so 360p drops it.
The layer has 15 frames a second whose loss freezes the picture, as before. AV1 would gain about a quarter more, but needs a VP8 copy for
phones without its decoder, for WHEP and for recordings, on a teacher's laptop that already runs three encoders. The chosen setting nearly halves
this layer's encoding time.

A layer used to skip every frame that came within three quarters of its interval, so a camera with 25 frames a second gave 12.5. It now keeps a schedule.

## Audio

libopus in its VoIP mode, on 25 s of LibriVox speech and on a short home recording. STOI estimates intelligibility from 0 to 1. It was computed with
an implementation of our own that was not checked against the reference, and nobody has listened.

| kbit/s | 32 | 24 | 20 | **16** | 14 | 12 | 10 |
|---|---|---|---|---|---|---|---|
| LibriVox | 0.991 | 0.992 | 0.988 | 0.981 | 0.976 | 0.967 | 0.949 |
| Home recording | 0.937 | 0.925 | 0.902 | 0.881 | 0.856 | 0.861 | 0.822 |

16 kbit/s is the highest of these that meets T25. With `usedtx` a browser outputs nothing in silence, while listeners wait for each of the teacher's
frames. So the page itself cuts silent frames to their first byte. The benchmark's speech has few pauses, and that gain was not measured by itself.

## Result

At a configured 275 kbit/s, the ratio was 0.636 against the Must's 0.65, with 0.8 points of VMAF to spare. 260 kbit/s shares the margin: 143 MB an
hour, or 0.61, and 0.4 to 0.6 points (three pairs). The figures below are those of 275 kbit/s.

150 MB an hour, and 15.3 in the data saver. Video gives 81 of the 88 MB saved. About 8 of the 15.3 are headers, heartbeats, strokes and the uplink,
so the goal of 11 needs longer ticks.
