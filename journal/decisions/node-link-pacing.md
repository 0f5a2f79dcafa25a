# Fewer sends between nodes

**Problem.** With 120 viewers, the servers of `bench-clean.yaml` took 1.07 of their two CPUs. Counters in the transport showed that each core sent 2,700 batches a second
to 15 nodes, most of them one audio frame, and that each relay returned 240 acknowledgements a second. Hubs forwarded every batch.

The design said that hops between nodes are never held for a tick. But nothing on the stage passes through a hub, and a viewer's tick is 40 or 80 ms.

Measured: `bench-clean.yaml` cut to 20 s with 600 viewers, three alternating runs on an idle machine of 8 CPUs. CPU seconds; each row adds to the one above.

| Change | Six relays | Two cores | Audience delay p99, ms | Decision |
|---|---|---|---|---|
| Neither | 12.3, 11.9, 11.3 | 6.0, 5.9, 5.5 | 492 to 493 | |
| A core sends to a hub once per heartbeat | 11.9, 11.8, 12.0 | 5.7, 5.5, 5.6 | 492 | Kept |
| A relay's keepalives carry its acknowledgements | 11.5, 10.9, 10.9 | 5.8, 4.9, 5.0 | 487 to 492 | Kept |
| Relays wake every 10 ms, not 5 | 10.4, 10.3, 10.5 | 5.6, 5.6, 5.3 | 489 to 491 | Rejected |

**Wrong guess:** that sends were most of the fixed cost. The first change cut a core's sends to nodes from 2,700 to 1,150 a second, and its CPU time by 3%, which is within the
noise. Both changes together save 6% of the relays and 10% of the cores. A profile of a core is flat: it runs 500 times a second on cold caches, and sends are 28% of it.

The first change delays the audience's media by 10 ms on average and 20 ms at most, out of the time for repair. The second delays the repair of a lost packet
between nodes only if nothing follows it, because a gap makes acknowledgements prompt. Neither adds bytes.

A longer wake interval adds 2.5 ms at each relay and doubles a worker's bursts, and its gain falls as the audience fills the slots. Cores that wake every 4 ms took
12% less (two runs on a busy machine), but the stage has no millisecond to spare on lossy links.

The floor nodes are the largest fixed cost, 0.36 cores for 30 strokes a second: 23% is `fdatasync`, about a third the control connections, and a quarter Raft. Not tried: omitting the
appends that carry only a commit index, and committing a stamp together with the next event.
