# A scored answer was shown as late

**Found by** an independent, model-run test of the clients. A student answered during a restart of floor control, and reloaded. The result said that the answer had not arrived, but the attendance had it.

**Cause.** A relay committed the first session's answer after the new session's only read of the quiz.

**Fix.** A page that joined during a quiz, and knows no answer, reads it again with the result and each recount.

**Cost.** One more request for each such student.

**Test.** `web/test/quiz-after-reload.test.ts`, which delays the answer in the page and not at a relay.
