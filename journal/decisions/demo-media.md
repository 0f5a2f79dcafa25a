# Real media for the demo teacher

## Problem

`make run` must show a class at once on a machine with only Go and Node, and a browser cannot decode synthetic frames.

## Options

| Option | Why not |
|---|---|
| cgo with libvpx and libopus, or ffmpeg at run time | More to install |
| Encoders written here | Two codecs to maintain for a demo |
| Encoders compiled to WebAssembly, run by Node in the build | Two more dependencies, and a slower build |
| **A committed 12 s loop and its generator** | 0.6 MB in the repository and in the binary |

`internal/dev/demo/sample/generate.sh` makes speech with espeak-ng and draws the pictures with ffmpeg. The layers have 47, 103
and 224 kbit/s, far below the reference workload's, to keep the files small; `classroom dev --synthetic` has the real rates.

## Checked

Every second frame is marked discardable. With those frames removed, ffmpeg decoded the rest of each layer to the same
checksums as with them.

## What failed

- Opus in its default mode spent 35 to 40 bytes on each frame of digital silence, so pauses could not be recognized by size.
  In low-delay mode they take 3 bytes, and 168 of the 600 frames are silent.
- Drawing with ffmpeg's `geq` filter takes 27 CPU minutes. A small drawing program would have been faster.
