# K126: Embedded commands succeeded without effect, and a malformed request ended the session

**Found by** an independent, model-run test of the libraries and of embedding.

| How it showed | Cause | Fix |
|---|---|---|
| `raiseHand` and `lowerHand` were acknowledged and not sent | The page skipped a request that agreed with what it remembered | It always sends one. A repeated request keeps the hand's position |
| `leave` got no reply behind a dialog, and success after Cancel | The command was the button's handler | It opens no dialog, gives up the hand or slot, and fails if changes are unsaved. `join` fails unless it has entered the class |
| A request of the wrong shape closed the session | Only range errors counted as the caller's | A `TypeError` rejects that call alone |

**Tests.** Two subtests of `web/test/embedding.test.ts`, which failed on the earlier build.
