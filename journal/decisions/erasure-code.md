# Erasure code for video

## Problem

A relay sends one block of video to thousands of viewers. Most need no parity, a few need one shard, and one at 40%
loss needs as many parity shards as source shards, or more when its feedback is lost too. The amount is unknown when the
block is built, and the source count k changes with every block: about 2 for a small frame, 7 for a tick of the top
layer, 27 for its keyframe. Clients decode, also in WebAssembly.

`klauspost/reedsolomon` is the established Go library. Its `Encoder` is built for fixed (k, parity count) and computes all
parity in one call.

## Options

1. **The library's `Encoder`,** cached per k, with 2k parity shards computed when the first viewer needs any.
2. **The library's field kernels** (`LowLevel.GalMulSliceXor`) under a Cauchy matrix whose coefficient depends only on the
   two indexes. Each parity shard is computed when a viewer first needs it, and cached. Decoding solves only for the erased shards.

Both produce the same bytes: `TestParityEqualsTheLibrarysCauchyCode` compares all 256 shards with `WithCauchyMatrix`.
A fountain code was not built: Reed-Solomon needs exactly k shards, which lets a sender track a block by counting.

## Figures

Measured on one core of a shared AMD EPYC virtual machine with AVX-512 and GFNI, Go 1.26, library 1.14.2, shards of 1,160
bytes. Microseconds per block, as the range of three consecutive runs, output allocation included; building the library's
encoder is excluded. WebAssembly was not measured. `go test ./internal/stream/erasure -run '^$' -bench . -benchtime 200ms -count 3`

| Encode | k = 2 | k = 7 | k = 27 |
|---|---|---|---|
| Kernels, 1 parity shard | 0.60–0.64 | 0.97–1.01 | 2.5 |
| Kernels, k parity shards | 1.1–1.3 | 7.2–7.4 | 61–65 |
| Library, 2k parity shards (option 1) | 1.5–1.6 | 12.3–12.6 | 56–68 |
| Library, if it knew that 1 is needed | 0.62–0.71 | 0.75–0.78 | 2.8–2.9 |
| Library, if it knew that k are needed | 0.85–0.97 | 4.0–4.1 | 29–39 |

| Decode | k = 2, 1 erased | k = 7, 1 | k = 7, 3 | k = 27, 1 | k = 27, 11 |
|---|---|---|---|---|---|
| Kernels | 0.70–0.71 | 1.3–1.7 | 3.2–3.6 | 4.5–4.6 | 17–20 |
| Library, new erasure pattern | 1.0–1.3 | 4.4–5.4 | 4.3–4.8 | 16–20 | 37–48 |
| Library, cached pattern | 0.73–0.75 | 2.0–2.9 | 3.4–3.9 | 6.4–8.2 | 16–19 |

The kernels' decoder returns one contiguous block; the library's figures omit that last copy.

## Decision

Option 2, for its shape more than for its speed.

- Per parity shard the library's fused routines are up to twice as fast at k = 7 and 27, so on-demand encoding wins only
  because it computes less: 2.5 to 25 times less time when one shard is needed, and a tie on a keyframe that a bad link
  needs. Either way, encoding is shared by all of a worker's viewers and is far below the cost of sending.
- Decoding is 1.3 to 4 times faster for a new erasure pattern, because it inverts a matrix of the erased shards, not of all k. The
  library's cache closes most of that gap, but it grows with every new pattern, and a lossy link rarely repeats one at large k.
- There is no parity count to choose, no encoder cache by k, and no shard that is unavailable when a viewer is unlucky.

The cost is about 40 lines of Gauss-Jordan elimination to maintain. The tests decode every k from 1 to 192 from random shards, and
every pair of shards at k = 2.

## Limits

- A block has 256 distinct shards, and a sender never repeats one. At 40% loss about 154 arrive, so a frame above about 170 KB
  cannot be delivered on such a link (calculated). The reference keyframe is about 30 KB.
- Encoding k parity shards grows with k², which is why a block of several frames holds at most 32 source shards.
- The library adds 192 KB to the browser's 788 KB compressed module (figure from the browser build, not reproduced here), although only
  its field tables and kernels are used.
