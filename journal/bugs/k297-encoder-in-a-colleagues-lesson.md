# K297: An encoder took over a colleague's lesson if its teacher had prepared the next one

**Found by** an independent, model-run test of the clients. The fix of K253 left this hole.

**Symptom.** One teacher overran. The next had entered their own lesson, and started an encoder whose course token had another user ID. It replaced the first teacher. The next teacher's own link did the same if an assistant had added slides.

**Cause.** Any visit of another user, also before the start, made a lesson a colleague's. With both lessons excluded, the choice fell back to the live one.

**Fix.** If no untouched lesson is near, a lesson that another user has entered but not started is a candidate too, under the same limits of time.

**Test.** `TestPreparingALessonDoesNotSendItsEncoderIntoAColleaguesLesson`, which failed before the change. The finder's two cases pass.
