# One source selection, on end-to-end heartbeats

## Problem

On `278ff43`, cutting one region's nodes off from the others silenced its viewers until the heal: 29.6 s of 30 on real processes. A core counted
its own relays as connectivity, and a child judged only a heartbeat's age. Selection was written twice, in 943 lines with a cyclomatic complexity
of up to 52 and no unit test. [failure-detection.md](failure-detection.md) describes that design.

## What a heartbeat says

| Option | Verdict |
|---|---|
| The newest capture time of the teacher | Rejected on paper. Before a class and in every absence all viewers would search. A teacher's long uplink would look stale for good |
| The epoch holder's time | Rejected on paper. A core with a quorum opens an epoch while the teacher is only on a cut-off core, and viewers would leave the teacher for it |
| Complete if a majority of the cores is heard | Rejected on paper, for the same case |
| The time since the core last got a frame of the teacher *or* heard every other core (chosen) | Exact: no other path can then have more. The price: while a core is dead and the teacher absent, every viewer connects to all of its relays, once |

The quorum, the epoch and the core's reach are separate fields. An idle parent adds a heartbeat to each answer to a ping, which costs no datagram.
Heartbeats to a core's idle people all the time would cost a phone about 30 kbit/s for each core (computed), so a core sends them for 600 ms after a change.

## Both designs

Simulated. *Old* is the parent of `e238047`. *New* is `e238047` with the later changes of the selection, and without those of repair and playout.
Moves and rates are read from the log of `--debug-client`, whose resolution is 100 ms. Figures are for clean / fair / poor / bad links.

| | `278ff43` | Old | New |
|---|---|---|---|
| Relay dies: mean time to the move, ms (`experiments/standby.yaml`, 14 seeds) | 352 / 562 / 572 / 593 | 352 / 563 / 571 / 594 | 338 / 480 / 491 / 538 |
| The same, p99 | 500 / 900 / 1,100 / 1,300 | the same | 500 / 700 / 900 / 900 |
| Teacher's core dies: mean, ms (`experiments/source-selection-core.yaml`, 42 seeds) | | 150 / 204 / 185 / 190 | 150 / 176 / 176 / 195 |
| At rest: kbit/s down (`experiments/source-selection-rest.yaml`, 14 seeds) | 472.4 / 396.7 / 361.4 / 488.2 | 472.4 / 397.7 / 361.3 / 486.1 | 472.3 / 397.8 / 362.2 / 486.4 |
| Datagrams a second, down | 60.5 / 63.1 / 59.6 / 75.5 | 60.5 / 63.2 / 59.6 / 75.2 | 60.0 / 62.7 / 59.2 / 74.8 |
| Datagrams a second, up | 7.6 / 33.9 / 33.0 / 34.5 | 7.6 / 33.9 / 32.9 / 34.5 | 7.1 / 33.4 / 32.3 / 33.8 |
| Moves off a healthy relay, in 319 / 106 / 106 / 106 viewer-minutes | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 | 0 / 1 / 0 / 2 |

With the new repair as well, the last row is 0 / 1 / 1 / 7. A mistaken move counts twice, because the viewer returns home.
The code did not shrink: 1,400 lines and 30 durations, against 943 and 35. It has five named states, one ranking and its own tests, and covers more faults.

### With longer ticks and the later repair

Simulated: `python3 journal/experiments/source-selection.py bin/classroom-bench 7000 14`. The seeds differ from those above.

| | `278ff43` | New |
|---|---|---|
| Relay dies: mean time to the move, ms | 405 / 606 / 623 / 664 | 399 / 598 / 590 / 602 |
| At rest: kbit/s down | 493 / 407 / 369 / 451 | 486 / 398 / 353 / 431 |
| kbit/s up | 8.0 / 27.4 / 26.6 / 27.3 | 6.9 / 17.7 / 24.0 / 32.9 |
| Datagrams a second, down and up | 70 / 98 / 94 / 105 | 53 / 74 / 83 / 109 |
| Moves off a healthy relay, per 100 viewers in 53 s | 0 / 0 / 0 / 0 | 0 / 0 / 10.7 / 6.4 |

A bad link sends more because it repeats its acknowledgements. The tick of 120 ms first slowed a clean viewer's move from 385 to 469 ms (seeds 2000 to 2009).
Leaving after one whole batch with video is missing brought that back to 397.

The selection now has 20 durations. One burst allowance replaced the scales of the loss rate, one observation period four timeouts, and
the search delay is twice the hold time. [link-sharing.md](link-sharing.md) covers what happens on the link during a move.

### The cost at rest

Wrong guess: a bad uplink's extra 5.6 kbit/s were the primary's repeated acknowledgements. A count by connection showed 0.4 mistaken trials a second, each
followed by 600 ms of repeated acknowledgements and about ten copies of the subscription that ends it.

| Change | Bad uplink, kbit/s |
|---|---|
| An idle connection repeats no acknowledgement | −2.3 |
| The copies that end a trial are spread over 600 ms | −2.4 |
| Arrivals are encoded as differences, and not repeated after 200 ms | −2.5 |

Simulated: `python3 journal/experiments/source-selection.py bin/classroom-bench 7100 14`.

| | `278ff43` | New |
|---|---|---|
| Relay dies: mean time to the move, ms | 394 / 581 / 595 / 635 | 375 / 546 / 567 / 568 |
| At rest: kbit/s down | 514 / 329 / 428 / 435 | 506 / 325 / 418 / 408 |
| kbit/s up | 8.3 / 26.6 / 27.4 / 27.7 | 5.9 / 13.2 / 15.2 / 27.1 |
| Datagrams a second, down and up | 73 / 89 / 102 / 104 | 55 / 62 / 76 / 100 |
| Moves off a healthy relay, per 100 viewers in 53 s | 0 / 0.9 / 0 / 0 | 0 / 3.6 / 21.8 / 13.8 |

At the longer tick, a lossy link suspects its relay after 250 ms. With 280, the move took 375 / 573 / 599 / 578 ms, and the last row was 0 / 1.8 / 13.6 / 7.3.

## Each change by itself

| Change | Before | After |
|---|---|---|
| The teacher resends the video that a cut-off core acknowledged | Frozen for 5.5% of `isolated-teacher-region` (12 seeds) | 0.14% (24 seeds) |
| An idle child gets a heartbeat only with an acknowledgement, not with each repair pass; with the next row | 80.2 datagrams a second on a bad link | 74.8 |
| A standby is pinged every 2 s, and visited only then | 7.6 datagrams a second up, 2 visits (counted from the timers) | 7.1, and 0.5 |
| A joiner assumes 40% loss for 3 s | 19 mistaken moves on lossy links | 3 |
| Leave at once if another core has lost the primary too | Core failover 150 / 212 / 253 / 310 ms | 150 / 171 / 169 / 195 |
| Otherwise wait 60 ms longer on stage | 21 mistaken moves between cores | 2 |
| Only the teacher sends audio to a third core | A narrow speaker on time at a clean listener: 99.53% (`experiments/source-selection-narrow.yaml`, 35 seeds) | 99.98%, as without a fault |

Tried without gain:

- A wait of 450 ms times the loss rate, in place of 300. Mistaken moves fell from 19 to 11 and failover on bad links took 50 ms longer. The mistakes were joiners', whose loss was not measured yet.
- Resuming a lossy viewer's video from a newer keyframe. Frozen time on bad links rose from 9.2 to 10.4%.
- Starting the copy for another core 500 ms back in place of 1 s: 99.977 against 99.983%.
- Reporting a lost quorum after 800 ms in place of 500, so that an election does not delay the teacher's move: no change in 84 seeds.

## Faults found

| By | Fault | Rule |
|---|---|---|
| The swarm | The only live path ended at the ninth relay, which the search reached after 3.3 s | After 1.1 s a dial no longer waits for the previous one's heartbeat. Two handshakes run at most |
| The swarm | Handshakes kept a phone's queue of 1.6 s full for 5 s | No optional dial while the primary delivers through a long queue |
| Reading | A relay that died in a handshake held up the search for 6 s | A dial counts as answered for 1 s |
| A suite | After an earlier partition a link between cores looked lossy, so a one-way cut took 1 s to show. Video on clean links was back after 2.9 s instead of 1.2 | Only a person's link gets the longer timeout |
| Real processes | Every viewer lost 2 to 4 s of audio when a partition healed | Not the product. The test proxy completed all abandoned TCP dials at once, and starved |
| A suite | Video seemed to return after 7 to 9 s on lossy links | Not the product. The checker counted the time in which the link could carry no video |

## Wrong guesses

- That one age could serve as both the evidence against a core and the start of a trial. At 100 ms a bursty link started a trial every second.
- That the flood at a heal was unpaced repair between nodes. That triples a link's rate during the first second of a partition, but CPU samples showed TLS handshakes.

## Left

- T15's 3 s for video is missed by a few viewers on bad links. See [link-sharing.md](link-sharing.md#results).
- Hands of viewers whose relay dies in a storm take 384 / 539 / 609 / 675 ms at p99 (`experiments/source-selection-storm.yaml`, 28 seeds). 200 ms of that is the detection.
- A relay falls back to two edges of each region. A path that exists only through a third edge is not found.

## A silent standby on a lossy link

At 40% loss each way, all eleven pings to a live standby fail now and then. The viewer closed it and had none for about 2 s, so a few viewers met every failure cold.
From 10% loss on, it now stays until its successor works. Simulated with 240 viewers on bad links for 75 s, that happened 7 times before and never after.
A clean link still closes it, because a dead challenger delays a search by 600 ms.
