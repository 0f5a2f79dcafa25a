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

## Still open, without a test

- With the network cut, a download says "Loading…". With unreachable servers, a downloaded lesson's link shows no notice.
- Only the browser that opened a prepared quiz knows that it was opened.
- On a phone, a replayed quiz lies below the video. A quiz that covers the board at 360 × 560 did not reproduce in one attempt.
- Earlier pages and the score have a wrong text for an expired token and for a banned student. An unended past lesson is under "Later lessons", chapters show raw TeX, and a numeric result has a wrong heading.
- Delete page before the start, and Stop adding slides, leave blank pages. An upload's progress moves the board at 1280 px.
