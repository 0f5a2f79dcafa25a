# A quiz could be answered after its close

**Found by** an independent, model-run test of a record of clients. [Requests that wait](waiting-requests.md) had left the receipts open.

| How it showed | Cause | Fix |
|---|---|---|
| Without a quorum, a student rejoined 20 s after the close, answered and scored | An answer before playout had position 0, and its arrival counted only after the reveal | The client sends it with its first position. The arrival counts always |
| A modified client could collect a receipt for each option at a cut-off relay, and present the right one after the reveal | A receipt proves an arrival, but binds nobody | A node retains a student's first answer until it is decided. After the reveal only that copy counts |
| In the simulator, a tap after the close event was accepted | The close had no final stamp yet | An answer that may follow the close waits for that stamp |

**Rejected.** One receipt for each node fails with two cut-off relays. Refusing a late arrival at once would refuse timely answers after [a clock step](k27-quiz-clock-steps.md).

**Cost.** If a relay alone is cut off until after the reveal, and its copy does not follow within 30 s of the student's, a timely answer is now refused. It was never acknowledged.
An answer that arrives late is refused only at the reveal. Optional fields of format 4.

**Tests.** `TestAnswerBeforePlayoutCountsFromTheJoin`, `TestBackdatedAnswerIsRefusedAlthoughTheRevealIsLate`, `TestReceiptAloneDoesNotCountAfterTheReveal`,
`TestNodeRetainsOnlyTheFirstAnswerToAQuiz`, `TestAnswerThatMayFollowTheCloseWaitsForItsStamp`.
