# End class overtook a pending action

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** With the media path down, the teacher discarded a quiz and ended the class. The quiz was scored, without a warning.

**Cause.** End class goes over HTTP, and waited only for the board and slides.

**Fix.** It also waits for the pending actions that a reload would report. Leave warns of them.

**Cost.** None.

**Test.** `web/test/reload-without-quorum.test.ts`.

**A refused action.** The next such test let the quiz expire first, and the class ended as if the discard had been saved. A refusal during the wait now cancels End class with a message
(`web/test/end-after-refusal.test.ts`).
