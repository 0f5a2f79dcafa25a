# A crowd on shared CPUs

## Problem

`cold-reconnect.yaml` moves 8,000 viewers to 48 relay workers, which share 32 CPUs with the load generator. Its runs were inconclusive, and the cost of
[handshakes](handshake-cost.md) was the suspect. That guess was wrong: DTLS took 6% of the generator's profile, and the machine stayed full until the run ended.

Each worker was idle for about half of the time, so it admitted every handshake and video at once. But other threads used that time. Late clients then looked lossy
(166 of one worker's 274, against a third of the links), tried their standbys and changed their delays. That doubled the servers' work, and kept the clients late.

## Options

Measured at full size with seed 37201, one run each. The first row ran on another machine and with profiling, and the second also has a cheaper generator.

| Build | Late timers | Servers' and generators' CPUs at 37 s | Bystanders |
|---|---|---|---|
| `3e67f017` | 21% | 13 and 15 | 86 to 97% of the audio |
| Bystanders on generator loops of their own | 16% | 12 and 17 | The teacher's audio passes. Students' video and the stage fail |
| That, with `--shared-sockets --prioritize-generators` | 8% | 6 and 9 | Relays are 136 ms late, and audio and video fail |
| Own loops, a fixed tenth of the time for handshakes, and 20 video starts a second after a wait for a CPU | 2% | 7 and 12 | Pass |

The last row's two limits were not measured separately. Own loops are not easier on the servers, which get the same clients. They only keep one simulated device from delaying another.

## The rule

A worker that waits for a CPU for 8% of the time counts only a third of its busy time as spare. If handshakes then queue, each class starts 20 videos a second until 3 s later.
So the crowd gets audio first, and video within several seconds. With this, [three seeds pass](../measurements/surge-runs.md#three-seeds).

The first version also counted a worker's wait for its own handshakes. On one CPU, `BenchmarkHandshakeBurst` fell to 895, 1,085 and 1,108 connections a second.
The rule now applies only to a relay with two CPUs for each worker. In three alternating pairs on a busy machine, that raised 777, 832 and 906 to 1,219, 1,308 and 1,343.
Its effect on the headline benchmark was not measured.
