# K331: After a dip of an encoder's uplink, the picture trailed the sound

**Found by** an independent, model-run test of [K316's fix](k316-initial-burst.md), which caused it.

**Symptom.** After 2 s of congestion, Chromium's picture was 360 to 720 ms late for up to 15 s. After a delay of both tracks, the sound stayed over a second old for 7 s.

**Cause.** Each track's clock steps forward at once for late packets. With that fix, it came back at only 5% of real time.

**Fix.** The slow approach applies only until a track's clock has first caught up or stepped. The speech that arrives in a burst after a forward step is therefore lost again, as K58 lists.

**Test.** `TestCaptureClockReturnsAtOnceAfterADelayHasEnded`, which failed before the change.
