# A teacher went live with closed devices, or replaced another unasked

**Found by** an independent, model-run test of earlier fixes. Floor control stalled for 3 s while a reused link opened, and the teacher joined.
The class went live without sound or picture. With a paused gateway instead, a second teacher took the class over without the question.

**Cause.** The first was a regression: the earlier class's screen closed the lobby's devices, and did not know of the join in progress. In the second, a failed read left the lobby with its old information.

**Fix.** That screen waits for the result of a confirmed join, and a lobby that has been replaced starts none. A failed read counts as an unknown state.

**Cost.** A teacher's first join needs a confirmation if no gateway answers within 4 s.

**Tests.** "the earlier class waits for the result of a join in progress" in `web/test/class-end.test.ts`, and `web/test/unknown-teacher.test.ts`.

**A returning teacher.** The next such test took the class over unasked with a link that had joined it before. A failed read now always leads to the question.
Such a link stays exempt if a gateway answers without a quorum, because every reload in an outage would otherwise wait for a dialog. `web/test/unknown-teacher.test.ts` has that as an expected failure.
