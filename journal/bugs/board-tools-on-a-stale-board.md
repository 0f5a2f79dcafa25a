# The teacher's tools acted on a board that was not current

**Found by** an independent, model-run test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| Files added under "Connecting…" replaced stored slides | The page assumed one page until the board arrived, and uploads go over HTTP | An upload waits for a connection and the board |
| Clear page and a sweep in an outage, then one Undo, destroyed saved strokes | Erasures without a target were counted, and leave no undo record | [The history predicts the page](k7-board-after-reload.md) |
| After a page turn during a sweep, one Undo destroyed the next page's strokes | The sweep was counted on the page shown at its end | A gesture keeps its page |
| Without a quorum, strokes were discarded after 100 s of writing | The session refuses a 1,025th unanswered request | The same entry's queue |
| New page did nothing on a page that was written during an outage | A late event set a flag that only local strokes cleared | The prediction replaces the flag |

**Cost.** No upload starts while the page reconnects.

**Tests.** `slide-upload.test.ts`, `board-outage.test.ts` and `board-recovery.test.ts` in `web/test`.
