# K114: students got parts of pages that they had not been shown

**Found by** an independent, model-run test of the pages in Chromium, and reviews of the manual and the journal.

**How it showed.** Strokes that a library drew before the start or on a hidden page reached every student's device. Next page and then Previous page in an outage put
the solutions into the notes. By the code, a start went ahead although the page change before it was refused.

**Causes.** Only the teacher's page kept the pen off such pages. Its queue sent every turn at once, and a sent request cannot be recalled. The start named no page.

**Fix.**

- Floor control refuses a draw before the start, and on a page that is neither current nor in `ShownPages` (`RefusalPageNotShown`, disk format 9).
- The queue holds turns while there is no quorum, and a later turn replaces the unsent ones. If the teacher leaves a sent turn to an unseen page, a notice says so.
- The start names the page that the teacher confirmed, and is refused on any other. The page then asks for another tap. A start behind a refused change is never
  attested as unconditional, because a core would commit that.

**A trap.** A class can be audible through an attested start before the log has it, and the pen works then. Such draws would have been refused when the quorum returned.
The page's queue therefore holds draws until it has submitted the start, and the participant holds them while a core has yet to commit an attested one.

**Rejected.** Withholding the strokes at relays: they are events in a gapless sequence, which every client verifies and applies.

**Cost.** Programs cannot prepare handwriting; they upload a slide instead. A turn that is made in an outage is sent up to 250 ms after the quorum's return is known.

**Tests.** `TestDrawIsRefusedUntilItsPageIsShown`, `TestStartIsRefusedOnAnotherPageThanItNames`, `TestRefusedBoardChangeStillPrecedesTheStart`,
`TestDrawDoesNotOvertakeAStartThatACoreCommits` and `web/test/reverted-turn.test.ts`. The waiting room's tests now prepare a slide, and count every frame with the prepared page.
