# Repair against a deadline

## Problem

A third of the viewers lose 5 to 40% of their packets in both directions, half of them in bursts of 80 ms
on average, under caps from 400 kbit/s. The teacher's audio must arrive for 99.9% of frames within 1 s, at no
more than 3 bytes sent per byte played. The stage has about 180 ms on its last hop, which is less than a
round trip on the worst links.

The design research (not reproduced as such) simulated 6.3% of audio lost with two redundant copies at 40%
loss, 4.2% with one NACK per round trip, and none when repeating until acknowledged, at 2.8 times the bytes.

All figures below are simulated.

## One mechanism

Every datagram has a packet number, and acknowledgements carry a bitmap of 500 ms or more, so a lost one
costs only time. The sender records what each packet carried. Audio frames, events and requests are *items*,
repeated whole. Video is in blocks, of which any k shards suffice, so a block's state is three counters.
Schemes then differ only in two functions, `needsRepeat` and `getShardCount` in `internal/stream`. [handoff.md](handoff.md) has later changes to the copies of audio.

Considered and not built:

| Option | Why not |
|---|---|
| Audio inside the video block, so that a tick is exactly k equal datagrams | Saves one packet per tick, about 1 to 2.5% of bytes (computed). It ties the audio's fate and priority to the video's, and needs a parser for partial blocks |
| One block per frame with a fixed shard size | Padding costs 11% at the top layer and 40% at the lowest (computed) |
| Ticks sealed per class, with one block per rendition | A viewer waits for the seal and then for its own phase. Keying shared blocks by (first frame, bitmask of frames) needs no seal, and covers layer switches, cached keyframes and any tick length |

## The schemes compared

`journal/experiments/repair/` has the scenario and one patch per variant, against commit 0a340c0:

```sh
git apply journal/experiments/repair/nack-only.patch
go run ./cmd/classroom-bench sim journal/experiments/repair/links.yaml --seeds 8
```

Links have 30% loss each way and a round trip of 120 ms. The cap is 700 kbit/s. Each cell is 64 viewers for 30 s.

Teacher audio on time, in percent:

| Scheme | Independent | Bursts | Independent, capped | Bursts, capped |
|---|---|---|---|---|
| NACK only | 99.842 | 99.559 | 99.710 | 99.434 |
| Two redundant copies plus NACK (the reference) | 99.987 | 99.784 | 99.933 | 99.698 |
| Repeat at every tick until acknowledged, fixed parity surplus | 100 | 99.985 | 100 | 99.960 |
| **Feedback first, then graded repeats (chosen)** | 100 | 99.978 | 99.998 | 99.968 |

Time with the teacher's video frozen, in percent, and IP bytes per media byte played:

| Scheme | Independent | Bursts | Independent, capped | Bursts, capped |
|---|---|---|---|---|
| NACK only | 0.43, 1.70 | 0.95, 1.82 | 1.87, 1.96 | 4.04, 2.24 |
| Two redundant copies plus NACK | 0.74, 1.78 | 0.99, 1.92 | 1.62, 2.33 | 5.57, 2.70 |
| Repeat until acknowledged | 0, 2.55 | 5.50, 3.28 | 1.22, 3.91 | 23.76, 5.65 |
| **Chosen** | 0, 1.72 | 0.31, 2.14 | 0.42, 2.12 | 8.71, 2.73 |

The chosen scheme matches repeating until acknowledged on audio, with a third to a half fewer bytes. It
repeats an unacknowledged frame whenever the time left has shrunk by a seventh, so copies are rare while
feedback can still help and frequent at the end. On a capped link with bursts it freezes video twice as long
as NACK alone, because its audio takes more of the cap. That is the intended order of priority.

## Changes, each by itself

| Change | Effect |
|---|---|
| The teacher's window of repeats grows with loss, from 350 ms to about 750 ms | Bad links: 99.957% to 99.990% on time, for 2.7% more bytes. 550 ms gave 99.981% |
| Parity margins of 0.7, 0, -0.5, -1 standard deviations by remaining rounds, instead of 1.5, 0.5, -0.3, -1 | Bad links: frozen 6.2% to 5.6%, bytes 2.36 to 2.27. Higher margins (2.2, 1, 0, -0.5) gave 7.3% and 2.50. The product uses 1, 0, -0.5, -1 |
| No surplus parity while the modelled queue is not empty | Capped with bursts: frozen 9.4% to 7.5%. No effect without a cap |
| Students' frames in blocks of their own, behind the teacher's, instead of switching tracks off (with the budget taken from the slow loss average) | Fair, poor, bad: frozen 1.9, 4.0, 9.0% to 1.0, 2.5, 6.5% |
| A repair on a clean link is sent twice, and a gap is reported twice | Removed the speakers' frames that clean viewers lost to a second loss, about one in 40 runs |
| Three copies instead of two on a clean stage link | Two lose one frame in 10,000 per hop at 1% loss (computed), which showed as skipped speech in 4 of 144 seeds |

## The stage

With no time for feedback, the last hop sends `ceil(log 0.003 / log p)` copies, at least four, evenly spaced
up to the last useful moment. Even spacing matters for bursts, whose good periods are runs of slots. The first
hop sends its copies early instead, because time saved there goes to the last hop.

The first version repeated every frame in every flush until acknowledged. With seven voices that is 1.5 Mbit/s
at a round trip of 160 ms (computed). It filled the link, starved video and kept a queue of 90 ms in front of
the audio that it was meant to protect. Copies now have a budget of 80% of the estimated capacity.

## Wrong guesses

- **More chances near the deadline.** A 20 ms tick for viewers with a frame at risk, a later last copy, and
  pausing video while no acknowledgement arrives all left bad links at 99.96%. A trace of the gaps showed why:
  the frames had been lost twice *before* the window began, and then met a burst of 400 ms.
- **A longer timeout for lost acknowledgements** (150 ms instead of 80) saved 1% of bytes and froze more video.
- **Never expiring audio on stage**, on the grounds that few frames are late. After a burst, their repairs
  delayed the fresh frames. They now expire at the listener's delay once it has settled.

## What remains

- A viewer on a bad link who is on stage loses 2 to 3% of the teacher's frames beyond those that are excused, because a burst longer
  than the window cannot be repaired within 300 ms. Waiting for them would put the next 25 frames over the limit.
- A speaker below 750 kbit/s on a bad link has little room for video after its audio.
- A sliding-window code across audio frames would need about 3 units instead of 6 copies under independent
  loss at 40% (computed). It does nothing for bursts, and was not built.
