# The code against what it relies on

Each row was checked by reading the code. *Basis* says against what: `source` is the dependency's code, `text` a stored copy of the
specification or of its editors' discussion, and `recalled` the reader's knowledge of the specification, which was not opened. The reader was a model.

## Mismatches, all fixed

| Assumption | Fact | Effect | Basis | Test |
|---|---|---|---|---|
| A camera frame's pixels are upright | `VideoFrame` has `rotation` and `flip`. `VideoEncoder` passes them only as metadata, and throws `DataError` if they change | A phone's picture lay on its side, and turning the phone over failed the camera. Reproduced with constructed frames in Chromium 156, not on a phone | text | `codecs.test.ts` |
| An encoder lives until it is closed | A browser may reclaim one that has been idle for 10 s | Sharing a still screen ended at its next change. The test imitates the reclamation | text | `codecs.test.ts` |
| Pebble makes its directory durable | It syncs parents only up to the nearest that exists, and the node had just created that one | A power loss could remove a new store | source | `TestWriteToANewDataDirectorySurvivesPowerLoss` |
| pion's answer is a WHIP answer | WHIP requires `a=rtcp-mux-only` | None with ffmpeg, pion or Chromium | text (a draft of RFC 9725) | `endpoints_test.go` |
| Intervals add up to the RTP clock | Each was rounded down | WHEP's video clock was 222 ppm slow at 30 frames/s (calculated) | recalled | `TestVideoTimestampsKeepTheClockRate` |

`classroom init` also wrote its keys, and `replica replace` the cluster file, without a sync.

## Assumptions that hold

| Subject | Checked | Basis |
|---|---|---|
| ICE | A ticket has at most 255 characters of `ice-char`, and a password 24. The lite agent is always controlled | recalled |
| Demultiplexing | The ranges of the first byte, and RTCP's of the second | recalled |
| DTLS | The order of the exported keys and salts. The alert's record number follows every Finished. A fragmented ClientHello starts a handshake from either fragment | recalled |
| SRTP | Key derivation with a salt of 12 bytes, the nonce, padding, and a window that moves only after authentication | recalled |
| SRTP rollover | A gap of 32,768 packets would lose the counter for good, while STUN kept the connection open. The stream gives up a connection after 6 s of silence, so that needs 5,400 packets a second to a silent peer | recalled |
| Raft, asynchronous writes | Responses leave after their write and all earlier ones. Term, vote, entries and snapshots are synced, and the commit index alone need not be. Every snapshot is reported. The logger's fatal calls do not return | recalled |
| Pebble | Every batch is synced, a failed sync is not repeated, and iterators' errors are read | recalled |
| UDP | At most 64 segments and 65,507 bytes, of which only the last is shorter. `EIO` falls back to single sends. Buffers hold 64 KiB of GRO, and 88 bytes of control messages fit in 96 | recalled |
| ICE-TCP | A 16-bit length precedes each packet, and a partly written frame is never dropped | recalled |
| Encoded transforms | A sender writes only frames that it has read, once and in order | recalled |
| Decoders | A closed decoder is replaced, and video restarts at a keyframe | text |
| WHIP | 201, `Location`, `ETag`, 415, 400, 412, 428, and 422 for an ICE restart | text (the draft) |

## Deliberate deviations

| Rule | Here | Why |
|---|---|---|
| STUN answers a bad request with 400 or 401 | No answer | No node answers an unauthenticated datagram |
| STUN checks `FINGERPRINT`, and a response's transaction ID | Only `MESSAGE-INTEGRITY` | A replayed response keeps only the transport open. The stream needs SRTP, which has a replay window |
| DTLS backs off, and renumbers a repeated record | The same bytes every 100 ms, later 500 ms | [Measured](transport.md). A peer discards only records that it already has |
| WHIP's `OPTIONS` answers 200 | 204 | CORS accepts both |

Not checked: Safari, any phone, and WHEP's draft beyond what it shares with WHIP.
