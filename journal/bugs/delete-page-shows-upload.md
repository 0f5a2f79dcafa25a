# Delete page showed a solution after a reload

**Found by** an independent, model-run test of the fix of K16.

**Cause.** The list of shown pages was only in memory, and the fallback was the neighbouring page.

**Fix.** The list is stored, and omits pages that were shown only before the start. Without a page in it, as on another device, the class gets
a new, blank page. Only a board with all 1,024 pages falls back to the neighbour, which the dialog names.

**Cost.** To drop a blank first page, the teacher first shows another.

**Test.** `web/test/teacher-session.test.ts`.
