# A hand that was lowered and raised offline kept its position

**Found by** an independent, model-run test of a record of clients. Both calls succeeded, and the student stayed at the head of the queue.

**Cause.** Only the newest change of a hand is applied, and raising a raised hand changes nothing.

**Fix.** A raise names the last unanswered lowering in `After`, and floor control applies that first unless it already has. Ordering all changes of a hand
would have made each wait for a backlog that exceeds the student's rate.

**Cost.** A rule of format 5. A lowering that a raise names is repeated if a node refuses it for the student's rate. The first fix reported that refusal, and an
independent, model-run test of it saw the refused lowering take effect.

**Tests.** `TestHandThatIsLoweredAndRaisedOfflineQueuesAgain`, `TestLoweringThatARaiseCarriesOutIsNotReportedAsRefused`.
