# Gateways and ordinary input

This entry was written from the code and its commits after the work, so it has the decisions but not each attempt's numbers.

| Fault of 278ff43 | Decision |
|---|---|
| A user ID could have 48 bytes, because the ticket is an ICE username | The ticket holds a digest of a long ID and name, and the client presents them. An alias of 48 bytes would have needed no protocol change, but every API would have returned another ID than it was given |
| Six long names, or a long question with its author, exceed a datagram | One segmentation for any chunk, which also carries large Opus packets |
| Twelve stalled uploads of one class held every slot | Slots for each class, a shared budget only for large bodies, and a queue of its own for large images |
| Decoding a full board stopped a node's audio for 108 ms | The header applies at once, and a job decodes the pages |
| WHEP admitted 2,000 viewers where a core serves about 300 | Admission by reserved and measured CPU, and by the share of late viewers |
| WHIP took only Opus packets of 20 ms | Packets are regrouped without decoding. A SILK frame of 40 or 60 ms cannot be split, so empty frames stand for its rest |

Measured with `cmd/classroom/gateway_load_test.go`, one run each on a shared machine:

| Load | 278ff43 | Now |
|---|---|---|
| Images of 52 megapixels at once | 2.1 GB for 4 | 320 MiB for 40 JPEG files, 635 MiB for 40 PNG files of 16 bits |
| Another class's slide meanwhile | 59 s behind twelve stalled uploads | At most 41 ms |
| 900 WHEP players on one core | All admitted, with half of the audio | 167 admitted, with 99.87% of it |
