# K357: A jump of a relay's clock backdated a late quiz answer

**Found by** an independent, model-run test of the latest fixes, on real processes. It was a regression of [K317's fix](k317-cut-off-relay-with-a-jumped-clock.md).

**How it showed.** A relay that reached no core was paused for 7 s, and then got an answer after the reveal. Its clock jumped by 6 s before it reached a core again. The answer was scored, without a mark.

**Cause.** The relay dated the answer by its corrected clock, which also subtracts a jump that followed the arrival. The guard against that let any step pass that was shorter than the earlier pause.
An answer that the relay still held had no guard at all.

**Fix.** `Clock.CorrectTime` serves both places. If the clock has stepped back and any gap has followed the arrival, the relay cannot know which gap was the jump. The answer stays undated, and is stored as unverified.

**Cost.** A timely answer is marked and not scored if the relay's clock jumps before it, and the relay also stalls for over 500 ms between the answer and the correction.

**Test.** `TestJumpAfterTheArrivalDoesNotBackdateALateAnswer`.
