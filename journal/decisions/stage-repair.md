# What limits speech on lossy stage links

**Problem.** The evening of 40,000 missed T5 between wide, lossy links with 99.3 to 99.6%, and T6 on narrow, bad ones. It also had one gap of 45 ms on a clean link.
`lesson.yaml` failed T5 on real processes.

All figures are simulated failures in percent, unless marked. Each late frame was traced to the frame for which its voice had stalled.
Differences below about a seventh are noise.

## Wide links

`experiments/wide-bad-stage.yaml`, 100 seeds. T5's limit is 0.5. Its students are on stage far more often than a real class's, so their video freezes more.

| Change | T5 | T5 at 1.15 Mbit/s | Teacher frozen | Egress, MB an hour |
|---|---|---|---|---|
| None, after [the fix of 0f0e0526](full-lossy-links.md#wide-links-on-stage) | 0.36 | 0.85 | 6.7 | 651 |
| A hot standby sends no speaker's copies behind a queue of 40 ms | 0.34 | 0.87 | 6.5 | 651 |
| That, and no reservation for a keyframe | 0.29 | 0.72 | 6.6 | 650 |
| That, and none for a long freeze | 0.22 | 0.42 | 6.7 | 652 |
| No reservation, and the standby never sends those copies | 0.22 | 0.46 | 6.5 | 644 |
| **Kept:** that, with a quarter of the link after a freeze of 2.2 s | 0.25 | 0.52 | 6.4 | 645 |

The standby's copies fed on themselves: they built a queue of 170 ms, which made frames overdue, which asked for more copies. At 2.4 Mbit/s, removing them took T5 from 0.22 to 0.09.
The last reservation stays because T15 limits the longest freeze.

In seed 38 of `lossy-phones.yaml`, a link of 1.03 Mbit/s had a queue of 180 ms that its primary had not filled. A mistaken trial of the standby now asks only for the teacher
below 2 Mbit/s, as it did on narrow links. That seed's late frames fell from 80 to about 10. With 36% loss in bursts at that rate, 90 seeds gave 0.71 for 0.81.
The table's workload did not change, and no test covers this rule.

The next changes are not in the product. The first three have the same 100 seeds. The others have 60, on which the kept version gives 0.21 and 6.3.

| Further change | T5 | Teacher frozen |
|---|---|---|
| A fifth of the speakers' miss rate, and fewer copies of events | 0.24 | 7.5 |
| Under independent loss, the oldest frames' copies precede video on a crowded link | 0.25 | 8.3 |
| No further copies of the oldest frames, and no reservation | 0.28 | 6.3 |
| While acknowledgements report a blackout, every frame that is nearly due is sent each 20 ms | 0.19 | 7.5 |
| The same for the oldest frames only, ahead of the others | 0.25 | 7.3 |
| Every unacknowledged frame each 20 ms on links with bursts, and no pause that drains the queue | 0.17 | 11.0 |

The fourth row gained nothing on fair and poor links, and froze their video 30% longer. The last row shows that more copies cannot halve the misses. Half of those that remain are one
frame each, after a blackout whose openings were too short for the backlog. A link of 1.15 Mbit/s is full with the copies of four voices.

## A linear code for audio

On such a link, audio takes seven to ten times its rate. A model had promised a quarter of T5's misses with a sliding-window code, so one was built:
random combinations over GF(256) of the unacknowledged frames, with Gaussian elimination at the receiver.

| Use of the code | Wide: T5 | Wide: handoffs with a gap | Wide: frozen | Narrow: handoffs with a skip | Narrow: with a gap |
|---|---|---|---|---|---|
| None | 0.21 to 0.25 | 1.8 | 6.4 | 8.4 | 11.5 |
| It replaces the copies of frames in flight, byte for byte | 0.44 | 4.9 | 7.2 | 21 | 25 |
| With half of the bytes | 1.35 | 19 | 2.8 | 27 | 42 |
| Byte for byte, and a frame that is reported lost is resent at once | 0.39 | 4.1 | 7.1 | 19 | 26 |
| That, only under independent loss, with two thirds of the bytes | 0.24 | 4.5 | 4.8 | 12.5 | 26 |
| Byte for byte, and a combination ends at the frame whose copy it replaces | 0.46 | 3.5 | 9.0 | 15 | 16 |
| All copies stay, and one combination each 20 ms covers the frames that have several | 0.18 | 1.0 | 7.0 | 9.4 | 10.1 |

After a blackout the code gives nothing until it can give everything, while copies let the voice start. A combination is also half again as large as a mean frame.
The last row repairs the single frame that has lost all its copies, but its gain does not pay for 400 lines and a new chunk.
The sender's rule for copies was reused to pace the code, so a rule made for it might do better.

`experiments/parity-replaces-copies.patch` applies to b58ba718, and `experiments/parity-beside-copies.patch`, which also has the rules for blackouts, to 73951e00.
The second row is `PA=1 TP=1 AUD=1` in the environment, and the last `PK=3` on wide links and `PK=1.8 PS=150 AUD=1` on narrow ones.

## Narrow links

`experiments/narrow-bad-stage.yaml`, 80 seeds. T6's row of skips also pools wide listeners of narrow speakers, so it is about a third of these figures.

| Change | Handoffs with a skip | With a gap (limit 15) |
|---|---|---|
| None | 8.4 | 11.5 |
| No video on stage, as a bound (60 seeds, against 8.2 and 11.0) | 7.6 | 10.5 |
| A silent core is left later, and an overload lowers the estimate less | 9.1 | 11.7 |
| The deadline is announced later and in larger steps | 9.6 | 13.5 |
| That, and the teacher's expiring frames rank like the speakers' | 7.8 | 17.2 |
| A standing queue is detected sooner | 8.8 | 10.8 |
| Seven copies, and pacing below the estimate | 9.1 | 9.6 |
| The teacher's whole reserved share (70 seeds, against 8.2 and 12.0) | 9.0 | 10.5 |
| **Kept:** no limit on the teacher's copies (the same seeds) | 9.6 | 9.4 |

Every change trades one row for the other. The last removes a rule, and `bench.yaml` had failed the row of gaps with 15.9. Its skips now have little margin.

## The handoff that skipped 360 ms

In seed 5 of `handoff.yaml`, a student's address changed at the end of a blackout of 500 ms. The server challenged a new address only when a packet came from it.
A move thus needed openings of the uplink, the downlink and the uplink in a row. 0daae61 stalls there too, but one of its challenges happens to arrive.

Each send now repeats a challenge that is 40 ms old, within the same budget. With four changes of address for each student and 35% loss in bursts, 60 seeds lost
0.070 and 0.022% of the teacher at 1.2 and 2.4 Mbit/s, against 0.107 and 0.054%. At 600 kbit/s nothing changed. Skips of over 200 ms did not become rarer (8 against 4), so other seeds can still fail.

More copies of the teacher's frames shortly before they expire did not shorten such skips. In 64 seeds of `experiments/long-bursts-on-stage.yaml`,
0daae61 had 9 of them, and this version 12 before the change.

## The gap on a clean link

It had nothing to do with the handoff. The student was back at a relay, one datagram of audio was lost, and so was the acknowledgement that reported it.
A receiver repeats such a report for 100 ms, which was meant to span the sender's next tick. Clean viewers' ticks have since grown to 120 and 180 ms.

The repetition now follows the announced tick. With 60 viewers at 1% loss for eight minutes, the teacher's voice stalled for over 40 ms twice, where it had 16 times.
It costs one acknowledgement for each loss. A loss at the very end of a batch is reported a tick later, so a gap remains possible.

## The suites

These are far fewer seeds than the files name. The last four columns are for bad listeners, and T5's is the worst class of speakers.

| Scenario, viewers, seeds | Commit | Failed rows | Clean median, ms | T5 (0.5) | Narrow skips (5) | Narrow gaps (15) | Late pictures of bad speakers (10) |
|---|---|---|---|---|---|---|---|
| `handoff.yaml`, 264, 12 | 173104c7 and fab534b0 | None | 120 | 0.21 | 3.4 | 8.9 | 8.3 |
| `lossy-phones.yaml`, 50, 48 | fab534b0 | None | | | | | |
| `lesson.yaml`, 108, 36 from 55001 | fab534b0 | None | 125 | 0.23 | | | 8.2 |
| `bench.yaml`, 200, 30 from 42011 | 173104c7 | T7 at clean bystanders of the kill, in two seeds | 118 | 0.29 | 4.6 | 9.1 | 5.9 |
| `experiments/small-evening.yaml`, 120, 12 | fab534b0 | These two, and 15 in the windows of faults | 135 | 0.13 | **9.2** | 10.8 | **12.1** |

The first two had failed on one seed each, and those seeds were traced, so they are no independent evidence.

`lesson.yaml --seeds 3` on real processes (measured):

| First seed | Viewers | Result |
|---|---|---|
| 51001 | 300 | Inconclusive: T5 at bad listeners is 99.28 and 99.36%, with a late generator |
| 52001 | 2,000 | Inconclusive: T5 between poor links is 98.26%, with a late generator. Nearly all misses are in one run's class with seven voices |
| 53001 | 300 | Fails: T5 between bad links is 99.37%, on six pairs |
| 54001 | 300 | Passes |

The first two precede the repeated challenge, the narrower trial and the teacher's further copies. A row of three seeds has about 2,000 frames, so one stall of 200 ms decides it.

**What remains.** No model shows that these misses, the narrow skips or K59 are out of reach. K54's test now uses `narrow-links-in-faults.yaml`, whose links are worse than the reference's,
because eight seeds of `node-faults.yaml` no longer showed the miss.
