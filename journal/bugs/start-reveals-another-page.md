# Start class revealed a page that the teacher had left

**Found by** an independent, model-run test of the pages in Chromium.

**Symptoms.** Without a quorum, the teacher turned away from a solution and started the class.

1. If another device had made that turn obsolete, the page discarded it and submitted the start. Students saw the solution's slide.
2. Students saw the solution's strokes until the quorum returned.

**Causes.** The start's wait took a discarded change for a sent one. And a start behind an unanswered change ended the waiting room, which was all that hid the strokes.

**Fixes.** If the queue drops an entry after the tap, the page submits no start and asks for another tap. From such an uncommitted start until the
committed one is played, the event `lifecycle` has `isBoardWithheld`, and pages hide the board. Its receipt would be too early, because the turn waits for playout.
Audio and a shared screen are not withheld.

Queuing the turn again at the tap was rejected: the other device may have deleted that page, or put a hidden slide on it.

**Cost.** After such a start, students read "Loading the board…" until it is committed, and see no live strokes either.

**Limits, from reading the code.** A change that floor control refuses does not stop the start that follows it. The hidden strokes are in the student's
memory, as in the waiting room. A page that is still connecting does not hide the board.

**Tests.** `web/test/start-after-discard.test.ts` and `web/test/start-during-turn.test.ts`.

## The waiting room

An independent, model-run test of that fix found three older leaks of prepared strokes: for 130 to 200 ms at a plain join, throughout a stall of the student's link, and for up to 300 ms
if a turn and the start arrived together. It also found a regression: a cancelled start took effect at the next loss of the quorum.

**Cause.** The page hid the board only in the state `waiting`, and a start acted at its receipt, but the turn at its playout. Nothing reverted `AnnounceStart`.

**Fix.** A scheduled class's board is hidden until the start is known and, if it is committed, played. A cancellation calls `WithdrawStart`.

A model-run test of the first version saw the picture up to 188 ms before the board, and a revealed board vanish for 0.5 s when the quorum returned.
The picture is now hidden with the board, and a committed start withholds only a board that was hidden.

**Cost.** A joiner of a scheduled class sees the board and the teacher up to 250 ms later. After a start behind a page turn without a quorum, students only hear the teacher until it commits.

**Test.** `web/test/waiting-room.test.ts`. That test found no way to make floor control refuse a turn or an erasure.
