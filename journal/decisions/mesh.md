# Control mesh

## Problem

Raft, requests and events need authenticated messages of any size between nodes. TCP provides that, but after a
partition its retransmission timer has backed off to seconds, and a snapshot blocks the heartbeats behind it.

## Options

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Carrier | TLS 1.3 on TCP, one connection per direction | The media transport: it would need its own fragmentation and congestion control for snapshots. One shared connection: needs a tie-break for simultaneous dials |
| Dead path | The receiver reports progress with one byte; 600 ms without it, the sender redials | TCP keepalive and `TCP_USER_TIMEOUT`: a stopped process or a proxy still acknowledges. Ping and reply: the ping waits behind a large message |
| Redial | A new attempt every 150 ms, overlapping, each with 2 s | One at a time: its timeout is either too short for a distant peer or the time to recover |
| Large messages | Over 2 MiB on a second connection | Interleaved chunks: more code, and the kernel's send buffer still holds megabytes ahead of a heartbeat |
| Queue while disconnected | Dropped after 1 s | Kept: the peer would first receive seconds of obsolete retries |

The threshold is above Raft's 1 MiB appends, so that they keep their order.

## Figures

Measured on loopback with the race detector on two cores (`TestSenderAbandonsSilentConnection`, 8 runs): the first
message arrives 33 to 169 ms after a silent partition ends. Extrapolated: add two and a half round trips between
regions. An idle connection cost ten small writes a second in each direction and never closed, which
[did not scale](control-plane-scale.md).
