# K283: An undo before the start deleted a later, acknowledged stroke

**Found by** an independent, model-run test of the pages in Chromium. The fix of [K236](k236-writing-after-an-interrupted-start.md) caused it.

**Symptom.** A teacher pressed Undo while preparing. The page then reported unsaved writing, and End class waited for it. Once that board page was shown, the undo was sent after newer writing, also a tablet's, and removed it.

**Cause.** The page deferred every operation that floor control refused with `pageNotShown`. A draw and an erase name their stroke, but an undo reverts whatever is newest.

**Fix.** A refused undo is never sent again. It cancels the deferred operation that it was meant for, if there is one.
Disabling the button before the start was considered, and would not cover a tablet that writes on a page which is not shown.

**Test.** `web/test/board-recovery.test.ts` tries every sequence of five gestures on a page that is not shown. It failed before the change. The finder's three cases pass.
