# A hand was refused after a long partition

**Found by** the swarm, seed 588.

**How it showed.** A student's tap was refused as too frequent, just after a partition of 35 s.

**Cause.** The client repeated its 40 unanswered taps at the next relay, which used up the student's rate. Only taps that had never been sent were merged.

**Fix.** A tap that has been repeated waits while a later one is unanswered, and shares its acceptance. After a refusal it resumes, because it may have taken effect.

**Tests.** `TestBacklogOfHandChangesIsAcceptedAfterAFailover`, `TestSupersededHandChangeResumesAfterARefusal`.

**A wrong guess.** The swarm's seed 71200166 at intensity 5 seemed to show a remaining case, and repeating refused taps behind a backlog changed nothing.
The simulated student had made 34 taps in one instant, after connecting. That exceeds the documented rate, so the refusals were right.
