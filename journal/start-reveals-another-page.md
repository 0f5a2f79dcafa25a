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
