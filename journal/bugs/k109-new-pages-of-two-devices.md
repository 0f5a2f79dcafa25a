# K109: a tablet's new page collided with the laptop's upload

**Found by** an independent, model-run test of the pages in Chromium.

**How it showed.** The tablet's writing lay on the hidden first slide of a PDF while both devices said "Saved", or the upload stopped with "Your link does not allow this".

**Cause.** Each device chooses a new page's index from the board that it has. Floor control refused the tablet's insertion, but the strokes behind it were already on
their way with that index. The laptop's New page was a plain turn, which joined any page with the index. An upload was refused on every inserted page, as a takeover.

**Fix.** Whoever creates a page asks for a free index, and takes a higher one after `RefusalPageTaken`.

- Every new page is an insertion. Floor control turns one behind the last page into a plain turn, so only real insertions count towards the limit of 128.
- The queue sends nothing behind an unanswered insertion. After the refusal it moves its new pages, with their strokes, undo history and the gesture in progress.
- An upload sends `is_new=true`, and skips a page that a turn has created or that has another slide. It waits until the device's own new page is saved.

**Rejected.** Letting floor control choose the index: a page is drawn on before any answer, also throughout an outage, so the client needs the renumbering anyway.

**Cost.** The first stroke on a new page waits for one commit. The board's snapshot has up to 129 more bytes.

**Limit.** A reload while the collision is unresolved discards the pending writing with a notice, as after any change by another device.

**Tests.** `web/test/two-devices.test.ts`, `TestOnlyAnUploadOfANewPageIsRefusedOnAnExistingOne` and `TestInsertionsAreLimited`.

## K252: the pages that a new page skips

An independent, model-run test of this fix tapped New page during a slow upload, which also creates the upload's unfilled pages. The tablet turned to one and wrote, and the upload later put a hidden slide under
that writing. On a page that the tablet had deleted, the slide was lost. Only the turn's target counted as taken. A blank page that has been shown or deleted now does too, so its slide goes to the next free page.

**Cost.** The PDF's last slides can then follow the new page. **Test.** `TestUploadOfANewPageFillsOnlyAnUntouchedBlankOne`.
