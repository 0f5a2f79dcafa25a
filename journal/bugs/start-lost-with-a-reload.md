# A class that was started without a quorum stayed `waiting`

**Found by** an independent, model-run test of the fixes to requests and the class lifecycle.

**How it showed.** The teacher started a scheduled class without a quorum, and reloaded. Students heard the whole lesson, but got no slide and no time attended.

**Cause.** The start's attestation, which was new, outlived the session. The request did not, and the next session saw no need to repeat it.

**Fix.** A core that has the attestation proposes the start until the log has it. That works also if the teacher never returns.

**Cost.** Floor control accepts `RequestStart` from nodes. The time before the commit is not attended; it is a gap if it exceeds 10 s.

**Test.** `TestStartWithoutAQuorumSurvivesTheTeachersReload`.
