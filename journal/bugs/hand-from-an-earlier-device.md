# An earlier device lowered an acknowledged hand

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** A student left a laptop during a cut, and raised the hand on a phone. A new join on the laptop lowered it.

**Cause.** K38's fix repeats a stored, unanswered tap under the new session, which outranks every request made since.

**Fix.** The page first closes the session of that tap, as the teacher's page does. For a student, `CloseSession` reports whether a later session has changed the hand.
A model-run reading of that fix saw that a raise which had taken effect was still repeated, even after all hands were lowered. The answer now also has the last hand request's sequence.
Media nodes refused that request of a student before proposing it, so no older log holds one.

**Cost.** One round trip before the tap is repeated.

**Tests.** `web/test/pending-actions.test.ts` and `TestClosedSessionOfAStudentIsSupersededOnlyByALaterHandRequest`.
