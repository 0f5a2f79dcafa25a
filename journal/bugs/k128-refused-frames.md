# K128: One bad frame silenced the teacher or corrupted the picture, and two false signals about the teacher

**Found by** an independent, model-run test of cores and relays, and in [earlier](k60-exemptions.md) [entries](../measurements/last-checks.md) of this journal.

**A capture time in the future.** The publisher raised every later frame to that time, and the core refused them all for 20 s. It now refuses the one frame.

**A refused reference frame.** After an oversized keyframe, the following frames were sent as successors of an older one, and viewers showed them.
Any refused frame that is not discardable now pauses its layer until a keyframe, whatever the reason for the refusal.

**A needless epoch.** When the teacher's uplink fell to 130 kbit/s, strokes and their repeats built a queue of 1.2 s before the estimate followed, and a core took the epoch.
Behind a measured queue of 100 ms, a publisher now has at most eight unacknowledged messages. Simulated on 100 seeds with a limit of 80 ms, the queue peaked at 0.6 s in the failed seed, no epoch
changed, and the teacher's audio on time rose from 99.883 to 99.997%. Limits of 80 to 120 ms and 4 to 12 messages all gave 99.99% on 40 seeds.

Among those, 100 ms and 8 were chosen because `TestNarrowJoinerLoadsALargePageBesideSpeakers` passes with them. Its speech depends on which viewers fail over when their links collapse,
and misses the limit in about a third of its listeners with or without this change. On 24 seeds it was 99.50% before the changes of K128, K132 and K139, and 99.51% after them.

**A false age.** A core counted the teacher's watermarks, which also reach cores that the audio does not. They now count only at the core that takes the teacher's media.
The others learn from that core's heartbeats that a muted teacher is there. Audio alone would have made a muted teacher look absent whenever one core is missing.

**Cost.** Strokes wait longer on an uplink with a queue. A caller whose frame is refused loses that layer until its next keyframe.

**Tests.** `classtest/refused_frame_test.go`, `strokes-fill-uplink-queue.yaml` in `TestRegressionScenarios`, and `TestWatermarksWithoutAudioLeaveTheTeachersAgeGrowing`.
