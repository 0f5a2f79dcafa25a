# K367: A rewind that stalled after catching up never returned to the live class

**Found by** CI, on a slow host. `replay.test.ts` waited 60 s for "Live" while the player played on.

**Symptom.** The student stayed about a second behind the class at 1×, without students' video, until they tapped **Go live**.

**Cause.** A player within 0.35 s of the newest frame slows to 1× and waits up to 5 s for a pause in the speech. If its lag passed 0.7 s meanwhile, it no longer counted as caught up, but kept the rate 1, so the lag never fell again.
A stall of the audio output, of the page or of the network did that. So did a pause or a seek back in those seconds.

**Reproduction.** SIGSTOP for 0.55 s to Chromium's audio process, and for 0.59 s to the student's page, as the page asked for the diversion `untilPause`, gave CI's timeout.
The trace showed the rate 1 and a lag of 1 to 2 s. CI kept no trace, so that it had this cause is inferred from the same symptom.

**Wrong guesses.** A hole in the element's buffer, a missed bridge to the live frames, and a lag too large for the timeout. None occurred in 18 rewinds with stalls at random moments, which also missed the cause.

**Fix.** `CatchUp` remembers the rate at which the player arrived, and restores it when the player is behind again.

**Cost.** None.

**Test.** `web/test/catch-up.test.ts`, in virtual time. Both cases fail if the rate is not restored.
