# Video on full and lossy links

## Problem

Students' video was frozen 4 to 10% of the time at lossy listeners even from a clean speaker, and 12 to 20% from a bad one. The teacher's
was frozen 0.7, 1.9 and 4.4% on fair, poor and bad links, against Goals of 0.3, 1 and 3%. All figures are simulated.

Before any change, every freeze of four seeds of `scenarios/lossy-phones.yaml` was classified by the sender's state during it,
sampled every 100 ms. Percent of the time:

| Cause | Teacher, fair | Teacher, bad | Students, fair | Students, bad |
|---|---|---|---|---|
| Estimate below 75% of the cap | 0.71 | 4.76 | 1.15 | 5.33 |
| Drops at the queue | 0.10 | 0.73 | 0.08 | 0.22 |
| Track not chosen, with a correct estimate | 0 | 0 | 1.91 | 0.90 |
| A reference frame given up | 0.03 | 0.01 | 0.34 | 1.68 |
| Sent, but late | 0.04 | 0.28 | 0.45 | 1.48 |

Independent loss caused almost no freeze of the teacher; bursts did. The first two rows had one trigger, the standby's trial after a
burst, and are in [bandwidth-estimator.md](bandwidth-estimator.md#other-senders-bursts). Turning trials off bounded their share: 5.8% fell to 1.4% on bad links.

## The listener's link

Students' video frozen on fair, poor and bad links, four seeds of 160 to 200 viewers unless stated.

| Change | Effect |
|---|---|
| Together: students' references before the teacher's discardable frames; the middle layer yields to students as the top one did; references live while a dependent frame can be shown; known needs before surplus | 3.3, 4.2, 8.9% to 0.6, 0.5, 1.7%, with 2 to 3% fewer bytes. They were built as one scheduler, and only the next row was measured alone |
| Repairs after a mere timeout wait behind known needs, except for a reference frame's last round (caps to 2 Mbit/s, bad links) | 13.3% to 9.9%. Without the exception, 10.7% |
| A lossy viewer takes one layer less whenever the students do not fit in full (listeners often on stage) | 2.6, 7.9, 3.5% to 2.1, 4.4, 2.8% |
| The stage's delay needs an estimate of 850 kbit/s, not 750, because the estimate is now 0.96 of the cap | Teacher frozen 1.7, 5.2, 6.1% to 1.2, 3.5, 5.9% |
| A lossy listener on stage is served every 10 ms. It got 300 to 600 packets a second, up to 290 kbit/s of headers | Teacher frozen 1.2, 3.5, 5.9% to 0.7, 2.1, 4.7%, for 0.07 points of T5 on bad links. Measured up to 2.5 Mbit/s, and kept below 1.6 |
| A late frame is shown once the picture has been still for 300 ms | Nothing at lossy listeners, who already play at 900 ms. It is for clean listeners and the stage |

The first and third rows depart from "teacher video before student video". T3 allows a phone one layer less, and the alternative is a frozen speaker.

## The speaker's uplink

What remains is here. One seed of `lossy-phones.yaml` has about one bad speaker, so a single uplink decides a row. At 400 kbit/s and 35% loss,
audio with a copy every 37 ms until acknowledged takes 240 kbit/s with headers, and video needs 170 without any waste.

Clean listeners of bad speakers with caps from 400 to 800 kbit/s. Each group of rows has its own seeds.

| Change | Frozen, % | Frames on time, % | Speaker's audio on time, % |
|---|---|---|---|
| Before | 14.5 | 73.2 | 98.0 |
| Probes every 250 ms while invited, and an estimate that rises without a packet pair | 10.9 | 74.8 | 98.1 |
| And a shorter queue on the speaker's downlink, which had added 80 ms to every acknowledgement | 11.5 | 77.3 | 98.3 |
| That row with one flush for each audio frame | 9.9 | 78.4 | 98.2 |
| That row without the immediate second copy of audio | 9.7 | 80.4 | 98.3 |
| That row with discardable frames kept 50 ms past the deadline, not 300 (150 was kept, for lossy listeners) | 10.8 | 80.0 | 98.3 |
| That row with at most four copies of audio in flight (rejected) | 5.8 | 87.0 | 96.7 |
| Before, other seeds | 13.3 | 74.2 | 97.7 |
| **All that was kept** | 8.9 | 82.7 | 97.8 |
| Copies of audio wait behind a shard (rejected) | 6.3 | 85.3 | 97.4 |

Repeating the lowest layer every 50 ms on an idle uplink raised a bad speaker's frames on time from 87 to 90% over all caps.

Every larger gain costs speech, which has priority. So narrow, bursty speakers still miss T2. A code across audio frames instead of copies, or an
encoder that lowers its bitrate, would make room; neither is built.

## Wrong guesses

- **Demoting a late dependency chain once a newer keyframe is queued.** Teacher frozen 4.0% with it, 3.5% without: most late chains lack one shard.
- **Spreading surplus parity by never sending it with the source shards.** Students frozen 8.2% on poor links, against 5.5%.
- **A video queue of 45 ms instead of 35,** to fill a 40 ms tick. No gain, and more drops.
- **Parity for the uplink's keyframes ahead of discardable frames.** Within noise, because those links have no bytes left.
- **A longer delay at clean listeners.** 900 ms instead of 475 raised frames on time only from 85.3 to 86.6%, and gives up T4's Goal.
- **Strict priority by layer at the teacher.** After a pause of 150 ms on a 3 Mbit/s uplink, the top layer lagged the lowest by 300 ms, and relays moved
  viewers down: T3 under 96.5% in 9 of 40 seeds. With every layer's references first it was 4 of 40, and with equal priority (kept) none.
  The layers still have separate blocks, because otherwise a dropped layer cannot be cancelled, which froze viewers when the uplink narrowed.

## The checker

Its reading of T2 was compared with the targets and left unchanged. It expects students' video only if all of it fits after the teacher's best carried
layer, so a link that fits two of three speakers is not judged. It excuses a frame only by that frame's own chances, never by its size or
its reference's, so a keyframe of five packets with three chances counts as a failure.

## One value for each shard

`handoff.yaml` played 89.6 to 91% of a bad speaker's video at bad listeners, against 90%. `experiments/repair/bad-churn.yaml` has one such class. A temporary
hook in the checker classified its missed frames (40 seeds, percent missed, and in brackets the share of all misses):

| Speaker's uplink | Bursts | Independent |
|---|---|---|
| Below 600 kbit/s | 24 (22) | 14 (10) |
| To 1 Mbit/s | 12 (11) | 7.5 (9) |
| To 1.6 Mbit/s | 9.4 (12) | 5.6 (6) |
| Above | 7.4 (16) | 5.1 (13) |

Listeners on stage or in a handoff had 77% of the misses, and discardable frames two thirds. Traces of narrow uplinks showed fresh frames with 350 ms of slack ahead of
the last shard of a keyframe that was 400 ms late: the scheduler had three fixed passes, and four tables of margins.

Each block's next shard now has one value. For a surplus shard it is the probability of saving the block, divided by that of being wasted, and discounted for each round
of feedback that still fits. The value orders a full link, and a threshold on it bounds the bytes of an idle one.

Failures in percent between bad links, 64 seeds. Differences below 0.3 points of video, and a fifth of late speech, are noise.

| Version | Students' video | Teacher's video | Teacher in freezes over 2.5 s | Stage speech late: wide, narrow | Bytes per media byte |
|---|---|---|---|---|---|
| Passes and margins | 9.25 | 8.14 | 1.77 | 0.19, 2.55 | 2.92 |
| Values, and a publisher's discardable frames kept 150 ms longer (40 seeds, against 9.14 and 8.07) | 7.94 | 7.64 | | 0.27, 2.49 | 2.85 |
| That, with a quarter of the link for the teacher's references ahead of the speakers' copies (40 seeds) | 8.25 | 6.22 | 0.48 | 0.53, 4.01 | 2.87 |
| The same, but on stage only while the picture is frozen | 8.38 | 6.88 | 0.62 | 0.34, 3.66 | 2.87 |
| **All that was kept,** with the audio's delta headers | 7.65 | 7.02 | 0.64 | 0.24, 2.53 | 2.84 |

The teacher's audio lost 0.0083% before and 0.0079% after. Video overtakes none of its copies.

Stage speech is sensitive to capacity: on links of 0.7 to 1.4 Mbit/s, a tenth less of it nearly doubles the late frames. Those links alone, 8 viewers and 64 seeds:

| On stage, while the picture is frozen | Freezes over 2.5 s | Stage speech late: wide, narrow |
|---|---|---|
| No reservation | 8.0 | 0.55, 1.04 |
| The keyframe precedes the speakers' copies, unless their frames may expire | 2.9 | 1.12, 1.67 |
| It follows 2.5 independent copies of each frame (kept, with all of the teacher's copies ahead) | 4.0 | 0.70, 1.10 |
| That, paced at all of the estimate instead of 93% (rejected: 1.6 points less speech within 300 ms) | 2.8 | 0.64, 1.09 |

### Tried without gain

| Option | Result |
|---|---|
| Audio copies at least 1.2 bursts apart before their deadline | Students' video 7.4, but wide handoffs with a gap 1.9 to 5.1%. For the speakers alone, no gain |
| A stage tick of 20 ms under bursts | Stage speech late 0.32 to 0.42, for 1% of the bytes |
| A cost of video on stage that is higher by the loss rate | Students' video 7.9 to 8.6, because tracks that fit were dropped. Only the teacher's upper layers keep a larger headroom |
| Half the threshold for a surplus | Students' video 7.97 to 7.88, for 2.5% more bytes |
| Ranking stage copies by their slack | Stage speech late 0.73 to 0.72, and 1.30 to 1.30 |
| Demoting a late chain behind a newer keyframe, again | Within the noise |
| No second core for lossy listeners | 3% fewer bytes. Not measured with a core's death, so not kept |
