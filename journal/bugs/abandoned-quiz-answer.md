# A quiz answer was proposed until the class ended

**Found by** an independent, model-run reading of the fixes to requests and the class lifecycle.

**How it showed.** In the swarm's seed 92400653 at intensity 5, each relay that the student had left went on proposing its copy twice a second.

**Cause.** The copy's 30 s wait advances only with its author's repetitions, and a retained call never expires.

**Fix.** After 30 s without a repetition the node marks the copy. Floor control ends it without a refusal, so the signing node's copy can still count.

**Later.** That seed passes since [the reveal waits for answers](reveal-waits-for-answers.md).

**Cost.** One optional field of format 4.

**Tests.** `TestRetainedAnswerIsAbandonedUntilItsAuthorRepeatsIt`, `TestAbandonedCopyEndsWithoutRefusingTheAnswer`.
