# A returned student's hand expired just after its read

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** A student rejoined in the last second before the hand's expiry. The page said "Your hand is raised" from then on, and the teacher counted none.

**Cause.** A relay reports a visit after 1 s. The page's read came first, and another node's report then ran the last check for absence. An expiry has no event.

**Fix.** In format 7 the read counts as presence, and restarts the 30 to 40 s.

**Cost.** None on the wire or on disk.

**Test.** `TestReadOfAHandPostponesItsExpiry`.
