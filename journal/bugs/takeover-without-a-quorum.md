# Without a quorum, a second teacher took over unasked

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** While floor control was paused, one tap on Start teaching ended another teacher's session, without the usual question.

**Cause.** The lobby took the state `unknown`, which names no teacher, for a class without one.

**Fix.** It asks, unless this link has joined the class before, so a reload needs no further tap.

**Cost.** One more tap for a first join without a quorum.

**Test.** `web/test/unknown-teacher.test.ts`.
