# K120: inserted and deleted pages confused questions, uploads, notes, chapters and the prefetch

**Found by** independent, model-run tests of floor control, the media nodes, plain use and the pages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reply to a group answered another page's questions | A group's key had the page's number at the time | A question stores the index. Every list derives the number, which is 0 for a deleted page | `TestQuestionsStayWithTheirPageWhenItsNumberChanges` |
| A slide on an inserted page was refused as a takeover | One check stood for "the page is not new" | [An upload says whether its page is new](k109-new-pages-of-two-devices.md) | `TestOnlyAnUploadOfANewPageIsRefusedOnAnExistingOne` |
| A shown page left the notes when its slide was replaced and restored | `ShownPages` did not store the slide | It keeps the last 16 shown slides of each page | `TestPageIsShownAgainOnceItHasOnlyShownContent` |
| A replay had other page numbers and counts than the class | A deletion caused no entry, and a checkpoint dropped the later pages | Each change of the layout gets a checkpoint, and a deletion renumbers the chapter | `TestRecordingNumbersPagesAsTheClassDoes` |
| The slide behind deleted pages came 2.9 s late | The window added offsets to the index | It uses `ListPages` | `TestSlideWindowFollowsTheOrderOfPages` |
| An earlier page passed for the live one | The browser of notes knew only numbers, and ignored the class | It closes at the live page's index, and when a quiz opens | `web/test/notes.test.ts` |

**Cost.** An upload during a recorded class stores one checkpoint of the shown page for each new page.

**Limits.** A chapter has the number that the class saw at that time, as the replay's board does. Questions and recordings from before this change keep their stored numbers.
