# K16: an upload showed its first page to the class

**Found by** an independent, model-run test of the pages in Chromium (W14).

**Symptom.** The guide says that solutions can be uploaded ahead. Every upload turned the class to its first page. Before Start class, a
waiting student's page already held that slide, decoded, in a hidden image.

**Causes.** `slide-upload.ts` turned to the first page, and `reservePages` put it on the shown page if that was blank. Nodes sent the key of
the current page's slide whether or not the class had started.

**Fix.** An upload always goes after the last page and turns nothing. A notice offers **Show its first page**. Nodes withhold every key from
students between the events Schedule and Start, and afterwards send only those of pages that are current from Start on. The encrypted images
are still prefetched, so the first slide appears with the start.

Removing only the turn would have left the leak for a teacher whose board is still blank. Hiding the image in the page would have left it
in the student's memory.

**Cost.** One more tap to show new slides, and a blank first page stays unless the teacher deletes it. A class without a scheduled start
has no Start event, so a slide that a program puts on its page 0 is public at once.

**Tests.** `web/test/slide-upload.test.ts`, and `TestWaitingStudentDecryptsNoSlide` in `internal/harness/classtest`.
