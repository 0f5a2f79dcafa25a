# K335: The teacher's audio was discarded once it was 260 ms old, while the video went on

**Found by** an independent, model-run test of WHIP's timing. 4a4d6b9f has the bug too.

**Symptom.** A rise of an encoder's delay by 330 ms silenced the teacher for up to 4.8 s. A Go teacher whose audio lagged by 350 ms was never heard, although `PublishAudio` returned true.

**Cause.** The publisher skips the audio that every core has, so that a failover repeats only the rest. It derived that boundary from the current time, and each video frame advanced it, also past audio that had yet to be published.

**Fix.** The boundary also stays behind the newest published audio frame.

**Test.** `TestAudioThatIsPublishedLateBesideVideoPlays`, which fails without the change. Its first version passed either way: audio that is in flight holds the boundary back, so the bug needs a pause before the late frames.

**A defect of that fix,** found by a model-run review. For late audio the boundary omitted the time to forward a frame, so a failover could skip up to 40 ms that no other core had.
`TestLateAudioGetsTheSameTimeToBeForwarded` checks the boundary; no run has shown that loss. The first test also ignored the first 8 s, and now allows no gap from the start.
