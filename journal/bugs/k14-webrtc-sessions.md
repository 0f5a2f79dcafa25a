# K14, in part: one WHEP student exhausted a gateway's memory

Found by an independent, model-run test of the code against its libraries' source. 2.7 MB of RTCP took a gateway to 1.9 GiB, because pion
opens a stream for each SSRC that a packet names, and keeps it. Reading pion's source for other state that a peer controls gave the rest.

| State or work | Bound |
|---|---|
| RTP and RTCP streams, data channels | 48, through `BufferFactory`; then the session ends. A viewer's RTP is not buffered |
| A replay window for each SSRC that sends RTCP, and a candidate for each address | 48 and 64. Neither opens a stream, so `BufferFactory` alone would leave a hole |
| Packets, and the copies of a compound RTCP packet | Token buckets |
| Padding that pion retains while it looks for a stream's track | 1,024 packets |
| Retransmissions | Twice the track's bytes. 40% loss needs 0.67 |
| Up to 2 MB queued for each ICE-TCP connection, without a token | 16 KiB and 10 s until a check is answered |
| 1,024 whole pages queued for an unread event stream, and each replaced stream | 16 MiB or four pages; a replaced stream is aborted |
| The offer's candidates | Removed; a lite agent needs none |

Excess packets are dropped and do not end the session, because they are counted before authentication.
RTCP that pion cannot parse is dropped too: it ended a viewer's retransmissions.

**Cost.** Each session builds its own `webrtc.API`, and RTCP is parsed twice. Not measured.

**Tests.** `internal/gateway/bridge/limits_test.go`, `TestEventStreamThatIsNotReadRetainsLittle`.
