# K127: The pages lost writing and drafts, and drew slides wrongly

**Found by** model-run tests of the real pages in Chromium.

| How it showed | Cause | Fix | Test in `web/test` |
|---|---|---|---|
| A palm erased writing | A finger's tap on Eraser enabled touch | After a stylus, a touch erases only once a touch has drawn | `devices` |
| A prepared quiz lost "Opened", and scored twice | The mark was in memory | The browser stores it, and asks before a second opening | `exam` |
| A second Save added a duplicate | The edited quiz was no longer in the list | The page offers to replace the changed version | `exam` |
| Escape dropped a draft | The dialog was removed | It asks first | `exam`, `question-moderation` |
| A reply during a reload was not announced | Only a flag was stored | The waiting IDs are stored | `question-moderation` |
| A JPEG 2000 photo had wrong colors | OpenJPEG converts subsampled YCbCr only without a component count | It is decoded without one | `pdf-content` |
| A form was called damaged | PDF.js divided by 0 lines | A field has at least one line | `pdf-content` |
| An SVG image with HTML labels was refused | A blob URL tainted the canvas | It gets a data URL | `pdf-content` |
| A second reload lost the offer to resume (K122) | The offer was not stored | It is stored until it is used or dismissed | `recording` |

The CSV files changed "2, -3", because they escaped a formula after their own separator, which quoting already covers (`TestOnlyTheOtherSeparatorStartsACell`). A file with semicolons still changes it, because a reader that splits at commas would evaluate the rest.

**Flaky tests.** "A cancelled start" raced a pause of the floor nodes against the page's recovery; it now holds the requests until the start is announced. "Dropped during an upload" did not fail in 18 runs. It no longer disables Playwright's interception during the upload, which is only a suspected cause.

## The smaller cases

| How it showed | Fix | Test in `web/test` |
|---|---|---|
| "Watch the recording" stayed after a deletion | A class's description has `is_recording_deleted` | `recording` |
| Under All, another moderator's question looked free | The list marks it (wire version 8), and its buttons are disabled | `question-moderation` |
| New quiz refused the tolerance "1%" | The page and the import share `ParseTolerance` | `exam` |
| The installed page said "This link is incomplete" | The page replaces the manifest with one whose `start_url` is the present link. Omitting that field made the page uninstallable. Storing the last token was rejected, because the next user of a shared computer would get it | `devices` |
| A stalled replay or download said only "Loading…" | It says that the servers cannot be reached | `replay` |
| A replayed quiz lay below the video on a phone | It comes first | `replay` |
| A lobby without a gateway did not explain its download | It has a line of text | `download-list` |
| An unended past lesson was under "Later lessons" | It has its own section | `course` |
| A quiz with letters and marks covered the board at 360 × 560 | The marks no longer turn off the layout in one row | `small-screens` |
| Delete page before the start, and Stop adding slides, left blank pages | The first turns to a neighbor. The second deletes the unfilled pages that the class has not seen | `small-screens` |
| An upload's progress moved the board | It floats below the toolbar | `small-screens` |
| Wrong texts for a final result, an expired link and a ban | Each has its own | `small-screens` |
| Chapters showed raw TeX | A formula with markup becomes an ellipsis, because an `option` has only text | `formulas` |
| Another browser opened a prepared quiz again without asking | The ranking gives the staff the finished quizzes, which the page matches by content | `exam` |

**Limit.** Prepared quizzes with the same text, options and answer are marked only in the browser that opened them, because floor control keeps no link from a quiz to its prepared entry.

**Still open.** That limit and the CSV file with semicolons are known issues, and no further fix was attempted. Without the apostrophe, a reader that splits at commas would evaluate a student's text, and the link needs a new field in the log.
`TestFileWithSemicolonsKeepsAListOfNumbers` and "another browser marks an opened quiz that has an equal one" in `exam.test.ts` are expected to fail.
