# K387: A start overtakes another session's page turns

**Fixed later.** Turns before the start now stay on their device ([decision](../decisions/first-page.md)). The rest of this entry is from before that.

**Found by** an independent, model-run test of the reverted fix of [K369](k369-start-without-a-quorum-hides-the-slide.md). It also shows without that fix, in 4 of 4 runs on real processes in which the start committed first.

**How it shows.** A scheduled class is on page 3, without a quorum. A tablet, or a session that the teacher then replaces, turns to 4, 5 and back to 3. The teacher starts the class on page 3.
When the quorum returns, the start commits before the turns, and students decrypt the slides of pages that the teacher had left before the start.

**Cause.** A start waits only for the board changes in its own session's outbox (`HasBoardChangeBeforeStart`). Nothing orders it against the requests of another session.
To floor control, those are ordinary turns in a running class. A tablet that is merely cut off during the start has the same effect.

**No fix was tried.** Floor control would have to refuse a turn that was made before its sender knew of the start, so each turn would have to say so, on the wire and in the log.
That would also refuse the intended turns of a tablet in a class that runs on an attested start, unless the tablet has that attestation.

**Test.** The case "start commits first" of `TestStartRevealsNoSlideThatAnotherSessionHasPassed` is expected to fail. It forces the order by cutting off the tablet. No test covers the replaced session.
