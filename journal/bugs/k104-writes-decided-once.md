# K104: an HTTP write took effect twice, late or not at all

**Found by** independent, model-run tests of floor control and of the HTTP API, on real processes.

**How it showed.** After a lost reply, a `PATCH` of a class or a recording was written again, and reverted a later one. A delayed `PUT` of quizzes
reverted a later `PUT` of the stored list. The start timeout ended a class that a `PATCH` had moved to the next day. With a course token, `DELETE`
ended the predecessor of a class. A refused quiz file placed a future class, and a slow one got 503.

**Causes.** The newer writes had a revision but no fence, and inferred their success from the newest record. A write that changed nothing made no log
entry. A timeout was conditional only on the shard's state, although its schedule is in the directory. `pinCourseClass` resolved a name in a cache.
The timeout for floor control ran while the body arrived.

**Fix.**

- The directory passes `OperationSetSchedule` and `OperationSetRecording` through `fence.History.DecideWrite`. `changeRecord` repeats only after a stored refusal.
- An equal list of quizzes commits a fence without a chunk. Concurrent additions without `revision` repeat after a stored refusal, and no longer get 409.
- The preparation of an end raises `ScheduleRevision`, and the end carries that number into the shard. A `PATCH` of a marked record first has the shard refuse
  all ends up to its revision, and is conditional on that revision. A timeout that prepares later sees the new schedule.
- Enrolments, registrations and confirmations have a fence that expires, and yield to a later change of the same member. A drain and a revocation are monotonic.
- Writes with a course token look the class up in the directory, and `restartTimeout` follows each body.

**Wrong guesses.** The review proposed only a counter in the shard that a `PATCH` raises first. A gateway can then read the new counter with the old schedule,
so the directory must take part too. We also took creations and ends for fenced. The new test showed that a `DELETE` of an ended class let a delayed
creation follow it, and by the same rule a `POST` that returned the running class let a delayed end follow. Both now outdate the earlier write.

**Leads.** In a list, an empty `course=` or `external_id=` and `until` at the epoch selected all classes, and a repeated parameter was ignored. They now get 400.
The delay of `attendance.finalized` by a rolling restart became [K302](k302-restart-postpones-the-archival.md).

**Cost.** One more commit for each `PATCH`, change of a recording and enrolment, and for a `DELETE` of an ended class. A write that changes nothing raises
the recording's `revision`. A repeated `PUT` of quizzes with an outdated `revision` gets 409, as `openapi.yaml` always said. Rules of disk format 9.

**Tests.** `TestEveryHTTPWriteIsDecidedOnce` interrupts each write at each of its proposals, and fails for a route without a case or a stated reason.
`TestTimeoutNeverEndsAPostponedClass`, `TestCourseTokenWritesToTheNewestClassWithTheName`, `TestLateCopyRevertsNoChangeOfTheMembership` and
`TestSlowBodyDoesNotUseUpTheTimeoutForFloorControl` cover the rest.
