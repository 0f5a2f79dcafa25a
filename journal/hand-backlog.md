# A hand was refused after a long partition

**Found by** the swarm, seed 588.

**How it showed.** A student's tap was refused as too frequent, just after a partition of 35 s.

**Cause.** The client repeated its 40 unanswered taps at the next relay, which used up the student's rate. Only taps that had never been sent were merged.

**Fix.** A tap that has been repeated waits while a later one is unanswered, and shares its acceptance. After a refusal it resumes, because it may have taken effect.

**Tests.** `TestBacklogOfHandChangesIsAcceptedAfterAFailover`, `TestSupersededHandChangeResumesAfterARefusal`.

**Still open.** In the swarm's seed 71200166 at intensity 5, over 30 first transmissions reach the relay at once after a partition of the cores, and the last
are refused. No fix was tried (`TestKnownMisses/K45`).
