# End class overtook a pending removal of a slide

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** After a cut of 10 s, the slide stayed in the class's PDF, without a warning.

**Cause.** A removal was neither an unsaved change nor a pending action.

**Fix.** It is both. End class waits for it and stops if it fails, Leave warns of it, and the next page names it.

**Cost.** None.

**Test.** `web/test/unanswered-slides.test.ts`.
