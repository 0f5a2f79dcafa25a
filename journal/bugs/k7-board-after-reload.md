# K7: a reload in an outage damaged the board, and Undo lost erased strokes

**Found by** an independent, model-run test of the pages in Chromium (W1 to W6).

**Symptoms.** After a reload during an outage, Undo removed a saved stroke, strokes were stored twice, and a deleted page returned. An earlier
device replayed stale strokes. The eraser passed over pending strokes. Undo restored only 100 strokes of a sweep, and one after a reload.

**Cause.** The page inferred what had committed from the one page that it displayed, and sent inherited strokes after newer input. It counted
a gesture's undo records in memory, without the board's limit of 100, and without the operations that were still pending.

**Fix.**

- `board-queue.ts` stores each operation with its sequence before sending it. The next page sends `CloseSession`, which stops the old session
  in the log and returns its last decided sequence. Only later operations are sent again, and before any new input.
- Floor control remembers the newest session that changed the board. If that is another device's, the page discards its operations and says so.
- `board-history.ts` mirrors the board's undo records, is stored too, and predicts the page after the pending operations. So the eraser and
  Clear page act on what will be there. Strokes whose records the board has discarded are drawn again, on top of the others.
- Relatives: an outage of more than 1,024 requests, about a minute of writing, lost the rest, which now waits in the queue. The tools worked
  before the board had arrived, on page 1. Delete page turned the class to the next page, which could be a hidden solution; it now returns
  to the page shown before, and the dialog names it.

**Rejected.** Treating any other teacher session as intervening would discard the strokes after two reloads in one outage. Taking the sequence
from the worker leaves a moment in which a request is sent and not stored, so the main thread predicts it.

**Sweeps in the board.** At first only the browser that made a sweep knew its strokes, and only on the last four edited pages, as a later model-run
test of the pages showed. Elsewhere Undo restored them one at a time, and at most 100. Storing more pages' sweeps worked, but only moved the limit, and was dropped.
Now an erase with `ExtendsSweep` joins the page's newest undo step, so a sweep is one step for every client. Older logs cannot hold its kind, 130, and replay as before.
The page still draws a stroke again if it was erased behind a pending undo whose effect it did not know.

**Cost.** One request kind, one field in a class's part, and one round trip before a reloaded page's first stroke leaves. One kind of operation and
of undo record, on the wire and in disk format 6. At first the undo of any sweep sent WHEP viewers the whole page, which froze their video for 8 s at
700 kbit/s in a model-run test of the fix. Now only a sweep of over 100 strokes does.

**Tests.** `web/test/board-outage.test.ts` has the six cases. `web/test/board-recovery.test.ts` runs random orders of gestures, commits,
answers and crashes against a model. `internal/floor/close_session_test.go` covers the request.
`TestSweepIsOneUndoStep` and `TestUndoOfASweepEmitsAllOfItsStrokes` cover sweeps. Two expected values of the model's tests changed, because a sweep is one record.
