# K249: A written page dropped out of the notes when its slide changed

**Found by** an independent, model-run test of the clients, in Chromium.

**How it showed.** The teacher wrote on an upright slide, removed it and turned the page. The page and its writing were missing from Earlier pages and from the students' PDF. A corrected slide from the API did the same.

**Cause.** The removal uploads a white slide, which the turn overtook. A new slide on a page that is not current counts as unseen, and the notes omitted the whole page for it.

**Fix.** If such a page has ever been current, the notes and the PDF have its writing on a white slide of the same shape. Students' devices have received those strokes anyway.

**Rejected.** Showing the earlier slide would bring back one that the teacher has removed.

**Limit.** Without writing, such a page is blank, and so is omitted until it is shown again.

**Test.** The last test of `web/test/notes.test.ts`.
