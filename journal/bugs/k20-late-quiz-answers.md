# A quiz could be answered after its close

**Found by** an independent, model-run test of a record of clients. [Requests that wait](../decisions/waiting-requests.md) had left the receipts open.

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

## A timely answer was refused after its relay's death

**Found by** a second reading of [the argument](reveal-waits-for-answers.md) that no receipt can count after the reveal. It assumed that the student chooses
which dead node's receipt to present.

**Fix.** Floor control chooses, at the reveal: the recorder of the student's newest visit at a silent node. Each recorder names itself in only one receipt for
a student and a quiz. So at most one choice can count, and it was made before the result was public. Withholding it earns no point.

**Rejected.** Choosing the visit when the receipt arrives would let a modified client select among several, by ending visits after the reveal.

**Without the visit.** In format 7 the reveal also names the relay's recorder that fell silent last, for all students who have never had a signer of their
own (`TestOnlyTheLastSilentRecorderSignsForAStudentWithoutAVisit`). That is still one choice, made before the result is public.

**Still open.** That helps neither the students of a dead relay's other workers, nor those of a worker that has never reported, as in the swarm's seed 9100239 at
intensity 5. Accepting any first receipt would let a modified client collect one for each option from the workers of one relay.
`TestTimelyAnswerCountsAfterItsSignerHasDied` shows that case.

**Cost.** An optional field in receipts and in format 6, and one map entry at the relay for each student who answers.

**Tests.** `TestAnswerCountsAfterTheRevealAlthoughItsRelayHasDied`, `TestOnlyTheReceiptOfTheLastVisitBeforeTheRevealCounts`, `TestNodeNamesItselfInOneReceiptForEachQuiz`.
