# K316: The first half second of an encoder's sound was lost

**Found by** an independent, model-run review of changed tests. It ran the manual's `ffmpeg -re` command, whose initial burst a test had been changed to avoid.

**Symptom.** A student played 655 frames of a stream of which they now play 681 (real processes, two runs each).

**Cause.** The capture clock followed the earliest packet at once, so every frame of a burst had the same capture time. The pacer keeps frames 19 ms apart, and dropped those that would have been over 80 ms early.

**Fix.** At the start of a track, early packets wait in the sequencer, and the clock gains on them by 5% of real time, plus 50 ms for jitter. A packet that is over a second early still steps the clock, because its timestamps may have jumped.

The first attempt allowed nothing for jitter, which dated frames after their arrival. The second counted the 5% by the RTP clock, so a long burst still moved the clock too far, and lost one frame.

**Cost.** A burst of half a second delays the stream by that much at first, and by nothing after 10 s.

**Still open.** If the cores stall while the encoder connects, over a second arrives at once, and its start is lost as before. Holding more would delay a live encoder for over 20 s. K58 lists it.

**Tests.** `TestInitialBurstLosesNoSpeechAndLeavesNoDelay`, and `TestWHIPFromFFmpegKeepsItsInitialBurst` on real processes. Both fail without the change.
