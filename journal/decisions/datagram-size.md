# The size of a viewer's datagrams

**Problem.** Without GRO, half of a relay's time was kernel work for each datagram. A viewer of 1 Mbit/s got 126 a second: equal shards of at most
1,160 bytes, and one more datagram in each tick for the audio.

| Option | Assessment |
|---|---|
| 1,452 bytes of UDP payload for everyone | Tunnels and many mobile networks would drop all video |
| **1,452 after an acknowledged probe, as in RFC 8899** | Fits IPv6 on Ethernet and IPv4 on PPPoE. Chromium carries it; other browsers are untested, and keep 1,200 unless they acknowledge the probe |
| Probing further, up to the loopback's MTU | Would gain only in the benchmark. Not built |
| Audio in the slack of equal shards | The slack averages 90 bytes, less than a frame |
| **Full shards, and the last without its padding** | The audio shares that datagram, which saves 0.7 a tick. Parity has full size, so lossy viewers keep equal shards |

Measured alone ([method](relay-hot-path.md#toward-t17)): 11% of the servers' CPU time on `peers.yaml`, and 1%, which is within the noise, on the reference mix with GRO.
Simulated on `relay-load.yaml`, 16 seeds: bytes per media byte on clean links fell from 1.144 to 1.131, and delay and audio did not change.

When large packets sent over 150 ms are all lost, the session queues its large blocks again in small shards. In `TestNoFrameIsLostWhenTheMTUFalls`, every frame then arrives within 900 ms.

## What failed

- **A cap that fell to 150 kbit/s was noticed after up to 4.2 s.** The queue held two large packets, so no pair passed, and the overload detector left out the longest gap
  but counted the packet that ended it. Without that packet, 16 variants take 300 to 400 ms.
- **Large blocks outlived the wide path.** A pair of their shards overfilled the narrow queue, and the loss raised the viewer's delay. They are now replaced then too.
- `cap-cut.yaml` passed only by its seed: 10 of 24 seeds had a delay creep before this work. One cause was the rest of a joiner's initial loss score, which made two periods of loss count as three.
  With that and the new repair rule, 1 of 24 remains.
