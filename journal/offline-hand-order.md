# A hand that was lowered and raised offline kept its position

**Found by** an independent, model-run test of a record of clients. Both calls succeeded, and the student stayed at the head of the queue.

**Cause.** Only the newest change of a hand is applied, and raising a raised hand changes nothing.

**Fix.** A raise names the last unanswered lowering in `After`, and floor control applies that first unless it already has. Ordering all changes of a hand
would have made each wait for a backlog that exceeds the student's rate.

**Cost.** A rule of format 5. The raise moves the hand to the end even if a node then refuses the lowering.

**Test.** `TestHandThatIsLoweredAndRaisedOfflineQueuesAgain`.
