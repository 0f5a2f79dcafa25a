# Comparing with MediaMTX and Janus

**Problem.** On loopback a sender also pays for delivering to its receivers and for waking them, so the kind of receiver
changes a server's figure as much as its code does.

| Choice | Reason | Rejected |
|---|---|---|
| Every receiver has one socket without `UDP_GRO`, on a poller that wakes every 1 ms | The same for all four servers | Stock sockets for the standard viewers only, which would charge those servers for more wake-ups |
| Standard viewers are stock pion without interceptors | Janus and MediaMTX get no feedback to process, which favours them | This project's dialer: it answers no connectivity check and refuses payloads over 1,172 bytes |
| A frame counts if it is whole within 1 s | Servers cut frames into packets differently | Counting packets or bytes in a window: one keyframe at its edge is 5% |
| One CPU, which this product's four processes share | MediaMTX does not scale past 1.2 cores on one port (design research, not reproduced) | Counting only the relay |
| Delivery is judged from 2 s after the last join | A joiner's video starts at a keyframe. Over the whole run the stream showed 98.9% of its frames on ideal links (simulated), and 100% in that window | |
| A network namespace with a veth interface | Janus ignores loopback interfaces, and nothing can leave the namespace | The machine's own address |

Wrong guess: that the peers would serve about 200 viewers per core, as in the design research. With these receivers they serve
twice that, so the target of four times the faster peer is 1,800 rather than 800.

Without GRO the kernel cuts a segmented send and queues each datagram, at 1.8 µs each, which no sender can avoid on loopback.
That and the cipher's share of it bound the stream near 2,900 viewers per core ([performance.md](../measurements/figures-278ff43.md#performance-roofline)), so
ten times the faster peer, 4,500, is out of reach with such receivers. What ended the search earlier was video, which overload control shed
after the backlog of a keyframe. [relay-hot-path.md](relay-hot-path.md) fixes that, and replaces this bound, which was computed for an older processor.

`--gro` gives every server's receivers `UDP_GRO`. Only a sender of segments gains from it, as from a network card that segments, so the judged figure
stays the one without. Not built: steering loopback's receive processing to the generator's CPUs, which would measure the same thing less simply.

## One search for all servers

The peers' audience grew in steps of 12% and was evaluated over 2 s with one retry. Every server now goes through `load.FindCapacity`: new processes for each trial, joins over 10 s, a pause of 2 s,
a window of 10 s and a resolution of 5%. A peer's pause starts only when its last join has completed. The receivers' socket options were alike already. The peers send packets of up to 1,200 bytes, and
this product 1,452 after [a probe](datagram-size.md); at 1,200 its figure would be about 11% lower (extrapolated).

Measured on 32 CPUs of an AMD EPYC (family 25), with the three searches side by side on separate CPUs and a time limit of 150 s. Brackets hold the next audience, which failed.

| Run | MediaMTX | Janus | This product | Ratio |
|---|---|---|---|---|
| 1 | 514 (562) | 420 (439) | 3,360 (3,516) | 6.5 |
| 2 | 579 (634) | 420 (439) | 3,210 (3,360) | 5.5 |
| 3 | 553 (580) | 439 (460) | 2,930 (3,067) | 5.3 |

The time limit left MediaMTX's first two searches at a resolution of 9%, so those ratios may be up to 4% too high. In runs 2 and 3, 3,360 viewers got 99.2 and 99.3% of the video.

## After the changes to overload control

On the same kind of machine, with this product's search alone on it. Run 1 is of `26260b2`, has a resolution of 10%, and precedes the rule that a new viewer must first show no loss.
Runs 2 and 3 are of `c48871b` on 16 CPUs, with the two peers side by side.

| Run | MediaMTX | Janus | This product | Ratio |
|---|---|---|---|---|
| 1 | 551 (604) | Not run | 4,034 (4,418) | 7.3 |
| 2 | 526 (551) | 420 (460) | 4,219 (4,416) | 8.0 |
| 3 | 524 (542) | 420 (460) | 3,210 (3,360) | 6.1 |

In run 3, one trial of 3,360 viewers got 93% of the video, which bounded the search. Its cause was not found. Before the keyframe's longer timeout, `605c656` gave 2,680 against 420,
or 6.4, with all three searches at once on a contended host.
