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
With the fix, 12 of 12 rewinds that were stopped at that moment returned to the class.

**Not fixed.** If the page stalls just as the worker finds the pause, the player's last words overlap the live ones by about the stall's length (0.8 s after a stall of 1.5 s).
A stall of over 1 s while the player waits at the recording's end counts as the teacher's silence, and ends the rewind early.

## Other assertions that a stall broke

SIGSTOP of 0.2 to 3 s, and overloaded CPUs, broke the first two. The others were found by reading.

- **Skipped syllables**, in the rewind, at each speed and from the S3 bucket. A stall of the teacher's page, of the audio process or of the student's session loses speech before a player gets it, often without a gap in the manifest.
  The tests now map each omission to its capture time, and accept it only if `recordStalls` measured a stall of about its length there. The first version looked 4 s back, and passed a player that dropped 0.5 s at the bridge to the live frames. This one failed it in 3 of 3 runs.
- **The time from the last replayed syllable to the first live one** keeps its limits, plus the stalls measured around it.
- **Resume where you dropped out** slept 1.5 s for the position to be stored, and needed the previous subtest to take under about 30 s (it took 21 s on busy CPUs). It now seeks to before the slide, and waits for the stored value.
- **The offline replay** showed the expected strokes for 1 s. The player is now paused for that check.
- **The time replayed** was read from the first report, which can have a part of it. The test waits for the same 5 s.
- **`rewind.test.ts`** needed the paused player to stay within 12 s of a growing recording's end, so it now blocks the manifest meanwhile. It also needed to read the replay's position within 2.5 s, and now asserts that playing began at 0.
- **The replay from the S3 bucket** hung in 3 of 7 runs with SIGSTOP. A stall left a gap in the recorder's coverage, and a file with such a gap gets 503 while a recorder is down, as documented. The test had killed the writer for good.
  If the manifest has a gap, it now starts that recorder again without its disk, so the files still come from the bucket. In such a run either recorder can serve them.

**The same timeout after the fix.** At a load average of 80, the test failed in that line again. Four traced rewinds beside CPU hogs, or with a throttled page, all returned, but after 48 to 77 s, because the element played at little over 1×.
Even at 1.5×, a lag of 30 s takes the whole timeout. So CI's failure may have been this. The test now waits separately for the recording's end and for the return, and has 10 minutes in place of 5.
Another such run found no board with one stroke. By reading, a slow join had left no time between the first two strokes, which are now 3 s apart.
