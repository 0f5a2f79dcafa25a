# A question that had waited was refused as too frequent

**Found by** an independent, model-run test of a record of clients.

**How it showed.** Two questions, 12 s apart, waited for a quorum. The relay died, and the second got `TooManyQuestions`.

**Cause.** The next relay gave both the same arrival time.

**Fix.** A question gets a signed receipt, as an answer to a quiz does. The client's own time would let a modified client ask in bursts, so two questions that reach
no node until the same moment still count as simultaneous.

**Cost.** About 14 bytes for each question in the log.

**Test.** `TestWaitingRequestsKeepTheirTimesAfterTheRelaysDeath`.
