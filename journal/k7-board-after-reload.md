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

**Open.** Only the browser that made a sweep knows its strokes. In another, Undo restores them one at a time, and at most 100, because the board frees older
ones. A fix needs gestures in the replicated board and in its page images, which was not attempted.

**Cost.** One request kind, one field in a class's part, and one round trip before a reloaded page's first stroke leaves. The gestures of only
the last four edited pages survive a reload, in the same browser. Elsewhere Undo reverts one record at a time, up to 100.

**Tests.** `web/test/board-outage.test.ts` has the six cases. `web/test/board-recovery.test.ts` runs random orders of gestures, commits,
answers and crashes against a model. `internal/floor/close_session_test.go` covers the request.
