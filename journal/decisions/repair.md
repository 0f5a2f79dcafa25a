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
Schemes then differ only in two functions, `needsCopy` and `getShardCount` in `internal/stream`. The next four sections describe the first scheme, with
[later changes](handoff.md). [One rule](#one-rule-in-place-of-four-modes) has replaced it.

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

## One rule in place of four modes

By commit 278ff43 the scheme had four modes, crossed with five flags, and four tables of six queue limits. Every mode approximated one calculation, which is
now the rule: a frame is owed `log(miss rate) / log(loss rate)` independent copies before its deadline. In a two-state chain, a copy that follows the last
by *t* counts as `1 − exp(−t / (burst × −ln loss))` of one. The tables became one budget, the tick, since each of their limits for video was the flush interval.

The scenarios are in `experiments/repair/`: `links.yaml`, `audience.yaml`, `bad-stage.yaml` (half of the students on bad links) and `narrow-stage.yaml`
(half at 470 or 750 kbit/s). `narrow-phone-video`, `cap-cut` and `event-backlog` are in the simulator's regression tests. Figures are failures in percent, pooled over
14 to 42 seeds. Failures are heavy-tailed, so a difference below a fifth is noise. Playout and source selection changed meanwhile: compare only within a row.

`links.yaml` on 28 fresh seeds (from 53000), commit 278ff43 and the rule at commit 0fe63fb:

| | Independent | Bursts | Independent, capped | Bursts, capped |
|---|---|---|---|---|
| Teacher's audio lost: modes, rule | 0.0013, 0.0003 | 0.012, 0.012 | 0.001, 0 | 0.022, 0.016 |
| Video frozen | 0, 0 | 0.40, 0.63 | 0.05, 0.19 | 1.68, 2.02 |
| Bytes per media byte | 1.73, 1.77 | 2.14, 2.24 | 2.07, 2.02 | 2.44, 2.58 |

The audio is as safe or safer. With bursts it takes 5% more bytes, padding included, and video freezes slightly longer. `scenarios/lossy-phones.yaml` (45 viewers, 35 seeds)
plays 99.999, 99.998 and 99.994% of the teacher's audio on fair, poor and bad links, and freezes its video 0.27, 0.64 and 1.8% of the time.

### When to send the copies

`links.yaml`, with bursts and the cap: teacher audio lost, and bytes per media byte. The four modes had 0.024 and 2.48.

| Schedule | Lost | Bytes | Bytes under independent loss (modes: 2.08) |
|---|---|---|---|
| Geometric: each copy after a fixed share of the time left | 0.100 | 2.28 | 1.94 |
| Geometric, with no gap longer than a burst's correlation time | 0.034 | 2.43 | 1.97 |
| **Wait while the copies would still fit, then spread them evenly** | 0.025 | 2.49 | 1.98 |

A Lagrangian says that copies should get denser with age, because late ones are paid only for unacknowledged frames. That is right for the bytes, but in bursts
the scarce resource is time: a wide early gap can never be made up. On stage the second schedule had 6.9% of handoffs with a gap on bad links, against 3.8%.

### Each change by itself

| Change | Effect |
|---|---|
| Control messages have a lane of their own | An answer no longer waits for a joiner's events. A prototype of it cut the slowest answer from 2,150 to 706 ms |
| Overdue copies at most 40 ms apart, and 20 ms on a wide uplink, however long the bursts; a stronger prior on bursts | Bad speakers late at clean listeners: 0.108 to 0.022. Frozen teacher video on a bad stage link: 7.8 to 10.0 |
| Copies are not held back while video is | Handoffs with a gap on narrow, bad links: 23.9 to 19.1 |
| No copies while a new clean path is being measured | Teacher lost at a cap of 100 kbit/s: 1.05 to 0 |
| Reserved shares instead of higher queue limits for the teacher's copies and events | Teacher lost in `event-backlog`: 3.15 to 0.62 |
| A suspected failover fetches no events, a released parent drops its own, and only the oldest event has reserved copies | The same: 0.62 to 0.14. Events missing at the end of seven runs: 8,672 to 1,888 |
| Events get 0.62 of the link instead of a half (0.6 was kept) | Events missing: 1,771 to 0 |
| The teacher's reserved copies: a third, a fifth, a twelfth of the link (a quarter was kept) | On `narrow-stage`, speakers lost 1.10, 0.84, 0.91; handoffs with a gap 14.3, 16.8, 19.8 |
| The teacher's frames exceed that share when they are about to expire | Teacher lost beside 35 strokes a second at 520 kbit/s: 0.25 to 0.08. Without a bound, speakers on `narrow-stage` lost 1.16 instead of 0.61 |
| A miss rate of 1% instead of 0.1% for speakers on narrow links (0.5% was kept) | `narrow-phone-video` frozen: 12.4 to 9.7; speakers lost 0.19 to 0.23 |
| The teacher's reference frames get their surplus parity before other video is sent | The same: 15.2 to 12.4. At a publisher it displaced discardable frames |
| That exception for publishers, with one datagram for each audio frame on a narrow uplink | A bad speaker's frames late at clean listeners: 11.6 to 7.3 |
| Pacing narrow stage links at 100, 93 and 88% of the estimate (93 was kept) | Drift of a speaker at 300 kbit/s: 258, 211, 190 ms. Speakers lost on narrow, bad links: 0.35, 0.36, 0.46 |
| Copies start half as early again in bursts | Speakers lost at bad viewers: 0.026 to 0.020 on wide links, 0.42 to 0.37 on narrow ones, for 1% more bytes |
| Audio in its last round ranks three copies ahead | Handoffs that skip speech on `narrow-stage`: 26.1 to 21.3 |
| No copies to a peer that has been silent for a second | An abandoned connection had sent its client 1 Mbit/s of copies. Late frames around forged media: 13,142 to 9,342 |

### A sliding-window erasure code

`experiments/repair/sliding-window.patch` applies to commit 36c2048. It is a random linear code over GF(2⁸) on the unacknowledged frames of a lane, decoded by
Gaussian elimination, beside the retransmission of what is reported missing. `SYMBOLS_PER_COPY` symbols replace each copy of the rule.

On one hop with one voice of equal frames, 0.4 symbols do the work of a copy: 0.01% late at 30% independent loss and a deadline of 200 ms, where copies need 5 more per frame.
Whole classes (`bad-stage.yaml`, 35 seeds, listeners on bad links) do not confirm it:

| Failures, % | **Copies (kept)** | 0.35 symbols | 0.6 symbols | 0.4 symbols, only without bursts |
|---|---|---|---|---|
| Teacher lost | 0.002 | 0.037 | 0.010 | 0.003 |
| Stage speech late, wide links | 0.31 | 2.04 | 1.39 | 0.45 |
| Stage speech late, narrow links | 3.2 | 6.0 | 7.0 | 4.0 |
| Speakers lost, narrow links | 0.54 | 1.20 | 2.21 | 0.64 |
| Handoffs with a gap, wide links | 1.4 | 22.3 | 7.3 | 1.2 |
| Teacher's video frozen | 7.9 | 8.5 | 15.6 | 8.4 |
| Bytes per media byte | 3.31 | 3.32 | 3.76 | 3.34 |

The likely causes, not measured apart: a symbol is as long as the longest frame of its window and lists its members, while many frames are silent and tiny; after a
burst nothing decodes until as many symbols have arrived as frames were lost, while playout needs only the oldest; and the sender does not learn of decoded frames, so it
repeats them too. Feedback on decoded frames might save the code under independent loss, but it would be a second mechanism in the browser's module for half of the lossy links.

### Wrong guesses

- **Measuring bursts between neighbouring packets.** The last packet of a tick and the first of the next leave a full link 5 ms apart, so bursts of 75 ms read as 130.
  The meter now correlates the first packets of batches at least 30 ms apart.
- **Priority by queue limits alone.** A class with a higher limit starves the next by keeping a queue, which also delays the teacher. Order within a flush does it without one.
- **Ranking copies by the time that a frame has left.** Teacher lost 0.13 against 0.08 without it.
- **A longer timeout while the peer is silent.** No gain, and the teacher's loss on narrow links went from 0.005 to 0.014.
- **Larger parity margins** (1.5, 0.5, 0, −0.5) took a point off the freezes of narrow phones, but cost 6% more bytes on wide links with bursts.
- **Pacing requests and answers** like events. A burst of 400 strokes on an unmeasured path then missed its 500 ms.

## Losses by cause

At commit 5bdbaf3, `scenarios/handoff.yaml --viewers 264 --seed 100 --seeds 8` failed 29 rows. A temporary trace logged every failed frame with its age at the core,
at the listener and when due, beside the sender's state. The causes were, by size:

| Row | Cause |
|---|---|
| Speakers lost in `handoff.yaml` | The harness. Its forging client also subscribed to both cores, so on stage its link carried the class three times: 2.2% lost in that class, 0.18% in the others |
| Speakers lost in `lesson.yaml` and `bench.yaml` | Joins while students speak |
| Speakers lost otherwise | The listener's downlink, 95%, nearly all below 750 kbit/s with bursts. The teacher's copies took 45% of such a link whenever acknowledgements were lost |
| Students' video | Discardable frames that were never sent, behind a teacher layer that only just fitted; surplus parity in the same burst as its source; eight copies of audio on narrow uplinks |
| Stage speech late | A speaker's first second, which waits for events; then links of 1 to 1.5 Mbit/s that copies fill |

The forger no longer subscribes. Its frames still reach the cores (1,761 refused in one run, against 2,035), and without their check of the publisher T9 fails.

The next rows use the 11 classes of `handoff.yaml` as runs of their own, like `experiments/repair/bad-class.yaml`, on 55 to 110 seeds. Each is the failures in percent
without and with one change, between a bad speaker and a bad listener. Differences below a fifth in audio, and below 0.3 points in video, are noise.

| Change | Effect |
|---|---|
| A lossy receiver repeats its acknowledgement every 50 ms. It then reports a burst while it lasts, and silence means a burst on the way back | Teacher's video missed 7.3 to 6.6, frozen 3.3 to 2.9; narrow handoffs with a gap 13.8 to 11.2; 2% fewer bytes |
| Under bursts a block follows the audio's rule, with copies 60 ms apart. Students' frames get a margin of 1.7 in their last round | Students' video missed 11.2 to 10.5; teacher frozen 3.5 to 2.9 |
| A lossy viewer takes one layer less unless all video fits 1 + 2 × loss times | Students' video missed 9.7 to 7.4; T3 98.2 to 97.6; 3% more bytes per media byte |
| Surplus parity goes first to blocks that have lost a shard | Students' video missed 8.4 to 7.9 |
| Copies are ranked by those in flight plus those that can still follow | Narrow stage speech late 5.2 to 4.7 |
| The one-way delay comes from the least round trip. Half the mean included the queue that acknowledgements meet | Students' video missed 7.7 to 7.4 |
| Adjacent packets show independent loss. The prior of 80 ms had lasted 3 s of a 5 s stay, at nine copies a frame | Not measured alone |
| Two tiers: copies up to a required miss rate precede video, and further ones take 40% of the link after it | Not measured alone. With the first, second and fifth rows: students' video missed 14.5 to 10.5, teacher frozen 4.5 to 2.9 |
| A narrow link's audio is split into pairs that measure it, in place of padding, and its peak grows up to their rate | Narrow stage speech late 4.7 to 4.0 |
| On a wide stage link the speakers' miss rate is 0.1%, not 0.3%; they rank half a copy behind the teacher, whose reservation serves only frames that may expire | Stage speech late between wide, lossy links 0.17 to 0.12; teacher frozen 3.3 to 3.6. At 0.03%: 0.11 and 4.3 |
| A narrow uplink's required miss rate is 2%, not 0.5% | With half of the students at 470 kbit/s, their video missed at the teacher 16.3 to 14.5 |
| That, with copies 80 ms apart, not 60 (rejected) | 13.2, but drift in `clean-listener-drift` rose from 50 to 87 ms |
| A narrow uplink is paced at all of its estimate, not 93% (rejected) | 16.3 to 14.6, but that drift rose to 131 ms. A deadline of 320 ms gave 14.4, and narrow stage speech late 6.0 against 5.5 |
| Probes go on, every 250 ms, until a link that may be wide is clearly so | Data savers at 1.0 to 1.1 Mbit/s had played at the narrow delay. Their stage speech late: 0.69 to 0.10, or 0.16 at 700 ms |

### Joiners

`experiments/repair/joiners.yaml`, 48 seeds: speakers' frames lost at bad listeners, in percent.

| Version | Wide | Narrow |
|---|---|---|
| Before: 200 kbit/s, growing by a tenth in each window without loss | 1.04 | 1.93 |
| The peak follows half the rate of packet pairs while audio waits | 0.40 | 1.73 |
| Three quarters of that rate, with the next two changes | 0.20 | 0.72 |
| That row, but the events after the snapshot wait for the probe | 0.36 | 1.04 |
| That row, but the shown page takes 60% of the link ahead of the speakers, not 15% | 0.24 | 1.17 |

### Wrong guesses

- **Mistaken trials of a second parent.** They fill the queue in nearly every trace of a loss, but only because both follow a long burst. Without any trial, narrow speakers lost 0.39 against 0.35.
- **Spare copies every 20 ms for every frame.** Stage speech late 0.56 against 0.52, and students' video missed 8.6 against 7.4. Only overdue frames gain from them.
- **Repairing discardable frames 250 ms longer on stage,** since their voice stalls too: 8.35 against 8.43.
- **No probes while copies are refused.** Narrow speakers lost 0.23 against 0.26, but a joiner's estimate could then stay too low for video.
- **Assuming 25% loss for a joiner's first 80 packets.** Speakers lost on wide links 0.195 against 0.189.
- **A publisher's overdue discardable frames yield to fresh ones.** Video missed at the teacher 14.2 against 14.4.
- **Copies during the pause that drains the queue:** no change.

## A bound on what a code gains

`experiments/repair/code-model` compares copies with an ideal sliding-window code on one hop: 33% loss each way, a round trip of 130 ms, and symbols a fifth longer than
the mean frame. Percent of frames later than 170 and 370 ms (derived):

| Loss | Scheme | Bytes per frame byte | 170 ms | 370 ms |
|---|---|---|---|---|
| Bursts | Copies | 5.5 | 4.9 | 0.46 |
| Bursts | Code | 5.6 | 7.1 | 0.83 |
| Bursts | Copies | 3.0 | 6.9 | 1.5 |
| Bursts | Code | 2.9 | 15.0 | 3.4 |
| Independent | Copies | 4.6 | 0.40 | 0.001 |
| Independent | Code | 2.6 | 0.39 | 0.001 |

After a burst the code decodes nothing until its whole deficit is gone, so it loses to copies. It would save 45% under independent loss, but bursts cause most failures
of every row that is near its limit.

## Bad links below 750 kbit/s

With bursts, these links have most of the lost speech, with or without video. `bad-churn.yaml` with caps of 400 to 650 kbit/s, 10 viewers and 60 seeds, failures in percent:

| Option (none kept) | Speakers lost | Stage speech late | Handoffs with a skip | With a gap |
|---|---|---|---|---|
| The product | 0.53 | 8.1 | 14.8 | 13.0 |
| No trial of a second parent | 0.34 | 7.6 | 13.0 | 12.9 |
| The speakers rank with the teacher, who has a tenth reserved | 0.36 | 5.9 | 12.1 | 21.3 |
| Copies of events last | 0.60 | 8.0 | 15.3 | 12.9 |
| A frame's remaining time counts half in its rank | 0.53 | 8.5 | 16.2 | 10.2 |
| It counts 1.7 times | 0.56 | 7.0 | 13.7 | 19.3 |

Expiring frames earlier by the queue's delay, and stopping video that the link does not carry, changed nothing beyond the noise.

## What remains

Between bad links, on fresh seeds:

| Scenario, viewers, first seed, seeds | Students' video (90%) | Wide stage speech (99.5%) | Narrow handoffs without a skip (95%) | Bytes per media byte |
|---|---|---|---|---|
| `handoff`, 264, 21000, 8 | 91.5 | 99.76 | 96.5 | 2.82 |
| `lesson`, 108, 20000, 24 | 93.6 | 100 | 95.8 | 2.50 |
| `lossy-phones`, 50, 24000, 240 | 95.0 | 99.87 | 98.0 | 2.19 |

- In about 30,000 handoffs on bad links of 400 to 700 kbit/s, over several variants, one skipped 260 ms of the teacher, where T6 allows 200. The handshakes with three cores
  and a trial had left a queue of 300 ms, which a blackout of 500 ms followed.
- `bench.yaml` (200 viewers, 16 seeds from 7300) has no failed pooled row. In three seeds, the bystanders of the fault's window narrowly miss a row by themselves.
- A listener on stage below 1.5 Mbit/s with a third lost misses a quarter of the teacher's video. `narrow-phone-video` so plays 87.6% of it, and passes only its own check of freezes.
- Viewers without video miss T18. A class of them costs 1.43 bytes per media byte on clean links (1.50 without delta headers) and 3.8 on bad ones. Beside 65 kbit/s
  of speech, a clean one gets 8 of strokes, which count as overhead, 10 of packet headers and heartbeats, and 6 of frame headers. Only a tick of about half a
  second would bring that near 1.25.
- At 40% independent loss a media byte costs 2.2 bytes, against the Goal of 2.0. The loss alone costs 1.67, and headers a tenth.
- A bad speaker below 550 kbit/s delivers about 70% of its video frames, and so decides the row of students' video.
- On stage a voice costs six to nine copies, so three voices fill a bad link of 1 Mbit/s.

## Bursts beside independent loss

`varying-links.yaml` missed T5 although its links lose no more than the reference's. They mix bursts with independent loss, which dilutes the measured correlation, and the meter then reported no bursts at all.
Copies 10 ms apart counted as independent, and the teacher's overdue frames got no further ones. The rows are from 30 simulated seeds of six viewers who are often on stage, on such links.

| On stage | T5, clean from bad, % (99.9) | Bad from clean (99.5) | Bad from bad (99.5) | No gap on bad links, % (95) |
|---|---|---|---|---|
| Before | 99.67 | 99.40 | 98.99 | 85.8 |
| Every lossy link has bursts of at least 80 ms | 100 | 99.53 | 99.43 | 90.3 |
| The same, from a correlation of 0.08 between adjacent packets | 99.95 | 99.49 | 99.32 | 90.3 |
| The teacher's overdue frames always get copies | 99.54 | 99.65 | 99.22 | 92.0 |
| **Both, with 60 ms** | 99.96 | 99.66 | 99.54 | 92.4 |

On the reference links, the same class changed within its noise, for 0.7% more bytes on bad links. The gaps are still missed in that class.

On narrow links the further copies displaced video: over 200 seeds of `narrow-stage.yaml`, the teacher's frozen time on fair links rose from 1.5 to 2.3%. So the rule applies only to wide links.
The suite of `varying-links.yaml` on seeds 30001 to 30012 then fails three rows: T5 with 99.89% (clean from bad) and 99.16% (bad from fair), and T6's gaps on narrow, fair links with 96.7%.
A bad speaker's video at clean viewers, which had regressed to 84.4% on time and 11.2% frozen, has 92.9% and 5.9%.

On seeds from 30001, 24 of the 52 seeds of `handoff.yaml` and 120 of the 1,300 of `lossy-phones.yaml` failed no row. They left 18 and 48 rows insufficient.
Their bad links got 2.66 and 2.14 bytes for each byte of media, and their clean ones 1.14 and 1.12.
