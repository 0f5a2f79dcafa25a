# K113: a replaced teacher's devices kept their authority, and moderators bypassed each other's batches

**Found by** an independent, model-run test of floor control, and a review of the design.

**How it showed.** After a takeover, the old teacher's tablet cleared the new teacher's writing. A replaced session with a higher number than its successor could
upload and end the class. `PublishQuestion`, `DismissQuestion` and `DismissQuestions` closed questions in another moderator's batch.

**Causes.** Only a newer tablet of the same user replaced a tablet. `hasNewerTeacher` compared session numbers, although the log decides who holds the epoch.
Only `DecideGroup` checked the batch.

**Fix** (disk format 9). Floor control keeps the users from whom another has taken over, and answers their tablets with `OutcomeReplaced` until they take the class back.
It also keeps the highest session that has held an epoch: every session up to that one is replaced, except the holder. All question requests use `IsHeldByOther`.
`DismissQuestions` skips the held questions.

**Rejected.** Requiring a tablet's user to be the current teacher: a tablet can join first, and an encoder can have another user ID.

**Limit.** The replaced tablet learns of the takeover at its next change. Until then it watches, as the same token could by joining again.

**Tests.** `TestTabletChangesTheBoardUntilAnotherUserTakesOver`, `TestLogDecidesWhichTeacherIsNewer` and `TestNoRequestClosesAQuestionInAnotherModeratorsBatch`.
