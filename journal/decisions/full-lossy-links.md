# Spending a full, lossy link

**Problem.** In the evening of 40,000, 93.3% of handoffs on narrow, bad links skipped no speech, against 95%. The simulated `bench.yaml` had 93.7% in 48 seeds.
Most late returns of video in that evening were at bystanders, so they were long freezes that happened to meet a fault.

Traces showed the same sequence for both. A long burst leaves the primary a backlog. The client meanwhile tries its standby, which sends the teacher's backlog at once
into the same queue. The primary takes that queue for an overload and slows down, and drops speech early by a queue that has already drained.

All figures are simulated failures in percent. *Excess* is the total of seconds by which freezes of the teacher's video exceeded 2.1 s, which is where T15 would fail.
The caps were drawn by a temporary hook. Differences below a tenth are noise, and below a third for the excess.

## Bounds

Twelve bad links with bursts and caps of 0.4 to 1.1 Mbit/s, three clean links, a promotion every 3 s, and 60 seeds of a minute:

| Variant | Speakers lost | Handoffs with a skip | Excess |
|---|---|---|---|
| Before | 0.52 | 14.9 | 231 |
| No trial of a standby | 0.23 | 12.8 | 175 |
| That, and no pause that drains the queue | 0.23 | 12.7 | 140 |
| That, and no video | 0.17 | 8.5 | |

## Each change

The same workload. Rows that start with "And" have 90 seeds, and their excess is scaled to 60.

| Change | Speakers lost | Skips | Gaps | Excess | Kept |
|---|---|---|---|---|---|
| None | 0.52 | 14.9 | 9.1 | 231 to 281 | |
| The end of a trial is sent at once, with all its copies | 0.50 | 15.6 | 9.9 | 237 | No |
| A standby paces the teacher's backlog at a quarter of the link | 0.43 | 15.3 | 9.3 | 250 | Yes |
| A planned move tries the next parent with heartbeats only | 0.47 | 15.0 | 9.1 | 230 | No |
| An overload leaves 97% of the peak, and a narrow stage link is paced at its whole estimate | 0.48 | 14.3 | 9.6 | 200 | Yes. Only the pacing was active in this row |
| Copies start at once where the link carries no video | 0.49 | 14.9 | 9.9 | 249 | No |
| Speech expires by the least delay, and a keyframe cancels a backlog | 0.48 | 14.1 | 8.5 | 237 | Yes |
| The first of those, dense copies of a speaker's frames after 250 ms, and a late picture after 1 s of freeze | 0.46 | 14.6 | 8.4 | 189 | No |
| And most of the above, with the speakers ranked like the teacher | 0.40 | 12.8 | 10.8 | 200 | Yes |
| And at most 5.5 copies, with events ranked last | 0.41 | 12.6 | 13.5 | 183 | Only the limit, on stage |
| And half of the teacher's reserved share | 0.32 | 10.6 | 14.7 | 144 | Only on stage |
| And, in place of that, the keyframe rule, less video where none is carried, and video's larger share after 1 s | 0.37 | 12.0 | 12.9 | 139 | The first and the last |

A tick of 40 ms below 600 kbit/s and more copies for the speakers gained nothing.

## Result

Three links of each class, lossy caps of 0.4 to 1 Mbit/s, a promotion every 2 s, 120 seeds. The figures are for the bad links, with 1,320 handoffs.

| Version | Teacher lost | Speakers lost | Skips | Gaps (limit 15) | Excess, all links |
|---|---|---|---|---|---|
| Before | 0.015 | 0.24 | 10.1 | 6.3 | 145 |
| The teacher's copies limited in the audience too, and any late picture after 1 s | 0.027 | 0.16 | 6.8 | 11.0 | 51 |
| The limits only on stage, and two late pictures after 1.5 s | 0.020 | 0.17 | 7.7 | 10.0 | 89 |
| **Kept:** that, with the old rule for late pictures, and events ranked like speech | 0.019 | 0.18 | 6.4 | 9.9 | 127 |

The second row failed two tests. A joiner at 520 kbit/s got 99.89% of the teacher, and links that mostly freeze missed T7 by their late pictures.
The third still missed T7, and its events came too late behind a policer. So most of the gain in long freezes, which came from the late pictures, is not in the product.

**Cost.** The teacher's voice stalls more often on these stage links. After a relay's death, displaced viewers on bad links get 99.976% of the teacher, where they got 99.987%.

## Wide links on stage

With bursts and caps of 1 to 5 Mbit/s, 0.22% of speech misses T5 at bad listeners (48 seeds, limit 0.5). Most of those frames were due within 20 ms of the deadline.
No trials give 0.20%, and no video 0.18%. Copies every 10 ms give 0.21%, and on the uplink too 0.23%, while more video freezes. So redundancy does not limit this row.

That workload hid a regression. Twelve seeds of `handoff.yaml` with 264 viewers fail no row at 0daae61. They then failed this row for fair
and poor speakers at bad listeners, with 99.23 and 98.55%. One change of address in a long burst also skipped 360 ms of the teacher, against 200.

The cause of the former is 0f0e0526, which gives a frozen picture 45% of the link on stage too. Percent on time at wide, bad listeners, in 60 seeds of twelve lossy students who speak without pauses:

| Version | Fair speaker | Poor | Bad |
|---|---|---|---|
| 0daae61 | 99.74 | 99.88 | 99.73 |
| c00c6100, before the changes above | 98.73 | 99.59 | 99.24 |
| With the changes above | 99.23 | 99.42 | 99.54 |
| And no such share on stage | 99.72 | 99.80 | 99.73 |
| And that share only on narrow stage links | 99.74 | 99.69 | 99.69 |

The last row adds `&& (!s.Policy.IsUrgent || s.IsNarrow())` to the test of `longFreezeAge` in `selectReservedVideo`. It fails
`TestReferenceFrameEndsALongFreezeWhileSpeakersCopiesFillTheLink`, whose link has 1 Mbit/s. An age of 2 s on wide stage links satisfies both, with 99.57, 99.76 and 99.68% in 80 seeds.
The product waits 2.2 s, which exceeds a keyframe interval, and [reserves less](stage-repair.md#wide-links).

## The suites

| Scenario, viewers, seeds | 0daae61 | Now |
|---|---|---|
| `bench.yaml`, 200, 48 | No pooled row fails. Two seeds fail in the kill's window | The same |
| Its narrow, bad handoffs without a skip; without a gap | 96.0; 96.0% | 97.3; 87.9% |
| Its teacher's video frozen on fair, poor and bad links | 0.48, 0.92, 2.25% | 0.56, 1.01, 2.09% |
| `lossy-phones.yaml`, 50, 48 | No row fails | The same |
| `varying-links.yaml`, 36, 6 | Cannot run | Rows of T2, T5 and T6 fail, with gaps in 20% of narrow, bad handoffs. This was the third version of the result's table |

## What remains

T15's 3 s for video is a maximum over all viewers, so an excess above zero fails a large class. No model shows that limit to be out of reach: a sender that knew the
trace would need only one keyframe in two seconds. Copies of speech take two to four times its rate on these links, and [a code did worse](stage-repair.md#a-linear-code-for-audio).
