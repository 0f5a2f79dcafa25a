# The teacher's encoder follows the uplink

## Problem

The publisher added simulcast layers of fixed rates as soon as they fitted its estimate, so a cap just above a threshold gave a worse class than one below it.

## Causes and options

All figures are simulated: clean viewers' frames on time in %, and the kbit/s of media that they played, with 2% loss and a queue of 300 ms. Each row adds to the one
above, and pools three or four seeds.

| Cap, Mbit/s | 0.5 | 0.7 | 1 | 1.3 | 2 | 2.5 | 3 |
|---|---|---|---|---|---|---|---|
| Fixed rates | 86.8; 158 | 99.9; 179 | 82.9; 218 | 99.0; 473 | 99.9; 484 | 84.7; 944 | 99.4; 1,211 |
| The encoder follows, with 35% headroom | 88.4; 162 | 73.2; 184 | 92.2; 329 | 98.9; 477 | 98.8; 563 | 98.9; 847 | 99.0; 1,154 |
| The audio to the other two cores is counted | 87.4; 161 | 98.4; 188 | 97.3; 298 | 99.0; 476 | 98.1; 555 | 99.3; 795 | 99.1; 1,110 |
| No probes on a confirmed link, and the pacing rate is counted | 98.4; 174 | 99.9; 180 | 99.9; 264 | 99.9; 442 | 99.8; 478 | 99.7; 677 | 99.7; 970 |
| **20% headroom** | 99.1; 178 | 99.6; 211 | 99.6; 305 | 99.7; 478 | 99.7; 566 | 99.7; 844 | 99.6; 1,164 |

I took the missing headroom for the cause, and an encoder with headroom alone made 0.7 Mbit/s worse. The budget was wrong: it left out 75 kbit/s of audio to the
backup cores, and the 7% by which a stage session paces below its estimate. Worst, a publisher with an unsent layer probed with 8% of its uplink for ever, and
that padding displaced the discardable frames. The spacing of the video's own packets already measures the bottleneck, so it now probes only while that shows more room.

The encoder keeps encoding a layer that is not sent, at 45% of its rate. That costs the CPU time that it always did, and leaves one rule for all publishers: the feed sends the layers whose
measured rates fit. No layer exceeds its nominal rate, because phones get the middle one. So between 1.3 and 1.9 Mbit/s the picture does not improve, and down to half of the cap is used.

## What failed

- Following from the first frame lowered every teacher's bitrate while the estimate rose, and a lesson of 8 s missed T18 with 1.27. The encoders now keep their rates for 3 s.
- Stopping a layer at 102% of the budget dropped the top layer after each short pause of a teacher with 3 Mbit/s: T3 fell from 98.6 to 95.7%. It now stops at 90%.
- Rising with a time constant of 4 s did not help behind a policer, and cost 5% of the bitrate after a dip.
- At 0.5 Mbit/s, runs of 30 s gave 98.4%. The lowest layer has half the frame rate, so its keyframe weighs twice as much. With 30% more headroom for it they give 99.3%.

## Open

- Behind a policer of 1 Mbit/s, 88% of the frames play, against 97% with fixed rates (simulated on six seeds, before the congestion window). The estimator finds a policer's rate by exceeding it,
  and the encoder follows it there. With 10% loss in bursts, both give 97%.
- A speaker's camera follows only a lossy uplink, because that is where its picture froze. When it followed every uplink, seed 1 of the policer case of
  `TestStudentsBehindAFullLineKeepTheTeachersAudio` offered 1.18 times the line, against T27's 1.1. The narrower rule does not fix that overshoot, but only moves the run. Eight seeds offered
  0.85 to 1.04 without either rule, 0.79 to 1.18 with the wide one, and 0.83 to 1.07 with the narrow one. So the control of a shared policer probably exceeds the limit in one run of twenty.

In Chromium, a new configuration takes a VP8 encoder from 155 to 70 and back to 141 kbit/s, each within the next keyframe interval but one (measured by `codecs.test.ts`).

## The scenario

All tuning above had nobody on stage. `teacher-uplink.yaml` promotes a student every 3 s, and listeners on stage play fewer of the teacher's frames behind a full uplink.
With 12 viewers in each class, it **failed** T30 with 97.6 to 99.5% (nine seeds). With the 45 viewers of the run that found the problem, it gives 99.06 to 99.7% (three new seeds), and the file now has 45.
Without a stage it gives 99.3 to 99.8%. All of these are simulated.

## Discardable frames behind a keyframe

The file has 12 viewers and nine seeds again, because the larger classes only hid the miss. I had blamed late keyframes. A log of each frame at the listeners on stage showed that
1% of their frames were late, and 9% were *absent*. Those were discardable frames, which yielded to the later reference frames while a keyframe drained, and so arrived out of order.

| 1 Mbit/s, 12 viewers, four seeds | Frames on time, % |
|---|---|
| Before | 98.08 |
| A publisher sends in the order of capture | 99.61 |
| That, and the voice waits for a late keyframe at once | 99.65 |

The order of capture on every uplink raised the frozen time of speakers at 450 kbit/s and over 25% loss from 11.2 to 14.5%, so it applies only below 5% loss and a backlog of 300 ms.
The same order on viewers' downlinks gained nothing. The suite now has 99.4 to 99.7% at every cap.

## Policers, measured again

The loss of a tenth of the frames no longer occurs. Each cell has the frames on time in % and the megabytes played, over 70 s and four seeds.

| Cap and bucket | 0.7 Mbit/s, 50 ms | 0.7, 300 ms | 1, 50 ms | 1, 300 ms | 2, 50 ms | 2, 300 ms |
|---|---|---|---|---|---|---|
| 35f0f1e9 | 98.1; 11 | 95.6; 3 | 97.9; 14 | 94.9; 4 | 99.3; 31 | 99.6; 34 |
| Now | 96.4; 12 | 96.2; 12 | 98.5; 15 | 99.2; 18 | 99.7; 33 | 99.6; 34 |
| The bound doubles in 12 s, in place of 3 (rejected) | 92.9; 12 | 93.9; 13 | 97.6; 17 | 99.5; 19 | 99.5; 33 | 99.6; 34 |

The first column is still worse than the release. Frames are lost only when the bound has grown past the policer and the upper layer is dropped, for about 0.7 s each time.
A slower growth prolongs that overload before it is detected. `teacher-behind-policer.yaml` is the expected failure.

## The shared screen

Its schedule already kept a bitrate by skipping pictures, so it now takes the camera's bitrates at each tick. The encoders keep their own, because blurred text is worth less than late text. Keyframes are never skipped.
