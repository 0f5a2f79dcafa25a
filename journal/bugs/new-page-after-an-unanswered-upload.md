# New page showed a hidden slide after an unanswered upload

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** The network failed between a slide's upload and its reply. New page then showed that slide to the class.

**Cause.** The page counted a slide's page only after a reply, so it took an unknown outcome for a failure.

**Fix.** New page, Delete page and later uploads skip a page whose upload had no definite answer, also after Stop adding slides.

**Cost.** If that upload did fail, a blank page remains in its position.

**Test.** `web/test/unanswered-slides.test.ts`.
