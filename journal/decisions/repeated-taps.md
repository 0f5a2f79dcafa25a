# Repeated taps, moving controls and reloads

A trial with emulated phones found that a second tap lost a turn on stage, opened a microphone, and published another student's private
question. The causes were the same few, so the fixes are in `web/src/page/activation.ts` and not in each button.

| Option | Why not |
|---|---|
| Disable a button while its request is pending | The second tap hits the *next* control, and a disabled button loses the keyboard focus |
| Confirm everything | Inviting is the teacher's most frequent action, and a dialog's button also appears under the pointer |
| Give every action a position of its own | A phone of 320 px has none to spare, and other people change the lists |
| **Three rules for the whole document** | Chosen |

1. A tap within 500 ms and 24 px of a button's activation is discarded, whatever is there now. Page turns and zoom opt out.
2. A control that has appeared or moved is `aria-disabled` for 600 ms. This covers the single tap that was under way when an invitation came.
3. A list does not close its gaps while the pointer is at work in it. Departed rows turn grey.

What cannot be undone also asks first. Tests pay for the rules: `Person.click` waits out the first, Playwright waits out the second for
clicks, and a test that presses a key must wait by itself. One did not, and failed only when no screenshot slowed it down.

## Pending strokes

Unanswered board operations are kept in the browser's storage. A reloaded page is a new session, so floor control cannot recognise a repetition. The page
therefore compares each stroke with the class's copy and sends only the missing points. An undo or a clear is never repeated: it may have
taken effect, and would then revert something else.

## Files

- An `<img>` loads a truncated JPEG without an error. `createImageBitmap` refuses it.
- PDF.js renders a page with damaged content streams as blank, and reports no error. The page warns about blank pages instead. A page that
  is damaged in part goes unnoticed.
- Go's WebP decoder returns video-range samples in a type that means full range, so white slides were grey in the board's PDF.
