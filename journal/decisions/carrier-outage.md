# A carrier's outage

## Problem

A viewer returns from an outage with a new address. The last second of speech is still in time, but the relay had sent it to the old address, and resent it only
after feedback and at its next tick. A request that was queued on a connection which then timed out waited a second for its repeat.

## Change

The transport tells the machine when an address is proved, and the node resends everything unacknowledged at once. A client repeats its requests when it hears
its relay after a second of silence, or has a new connection to it.

Simulated, one seed, 30 viewers in each link class. The figure is each viewer's mean loss of speech that the outage does not excuse, in milliseconds.

| Outage | Before: clean / fair / poor / bad | After |
|---|---|---|
| 0.5 s | 0 / 17 / 46 / 66 | 0 / 10 / 37 / 61 |
| 2 s | 102 / 175 / 215 / 227 | 45 / 151 / 202 / 208 |
| 4 s | 109 / 153 / 200 / 226 | 44 / 135 / 177 / 206 |
| 8 s | 156 / 385 / 453 / 539 | The same |

Mean round trips are 35 ms on clean links and 100 ms on the others. The worst answer to a hand, at a round trip of 100 ms, fell from 1,150 to 420 ms.

## The outage counted as loss

In the first run of `carrier-outage.yaml` on real processes, the return made a relay 258 ms late, and other classes had 99.65% of the audio on bad links.
Both ends had counted the outage's packets as loss, so every clean viewer returned as a lossy one, and all videos restarted at once.
Those packets are now left out of the measurement, and the videos are admitted like new ones. Simulated with 900 viewers, a relay receives 2,400 datagrams a second during
the outage. In the seconds after it, that was 4,700 and is now 3,250.

## What remains

A node may send an unproved address only three times what it has received. The proof takes one and a half round trips from the viewer's return, so the backlog arrives after two.
Pings of 600 bytes during the outage, which raise that allowance, gained 0 to 31 ms, and serving the viewer at its first packet nothing more. Neither was kept.
An outage of over 6 s ends the connection, and the handshake adds two more. Keeping silent connections for longer would save those, but was not built: attendance and a relay's load
both count a connection until it ends.

At full size, the return from the short outage still makes a relay 105 to 281 ms late (two seeds), and other classes miss T1 on bad links. Several hundred returning viewers
have also activated their standby on each relay, and their pending dials are answered at the same moment.

## Two attempts that were not kept

**Serving newcomers last** (`experiments/newcomer-queue.patch`). Beyond 50 ms of lag, viewers who had just joined, failed over or returned got a quarter of the visits.
With [the cheaper handshake](handshake-cost.md), other classes had 99.856% on bad links without it. With it, one seed had 99.854% and one passed. It also did not save a resident of a relay
that a failover fills three times over (simulated): that viewer's acknowledgements wait in the same socket as the crowd's repeated subscriptions, so the relay takes it for absent.

**Halving the idle share after each tick without idle time.** That would stop handshakes sooner, but an idle worker then opened 1,031 to 1,185 connections a second instead of 1,119 to 1,268 (measured).

## An attempt at a small test

Two simulated relays with 127 viewers, each standing for 24 to 56, had outages of 4 and 8 s for 40 or 80% of one class. In 22 of 23 runs the other class kept T1.
The exception had the slowest relays, and one viewer who missed audio from the outage's start, not from the return. The simulator's handshakes are optimistic, so only `carrier-outage.yaml` on real processes shows the miss.
