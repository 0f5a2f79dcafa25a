# K214: after a restore, a course omitted lessons with intact recordings

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A recorded lesson took place after the backup. After the restore its start timeout ended it, and the course took it for canceled.

**Cause.** `observeMilestones` asked only the shard whether a class had started.

**Fix.** After a rollback, a recorded class without a start is settled only once the recorders have answered. If they have content, it gets `class.started` and
`recording.ready`. If they answer only after `class.ended` was stored, it gets `recording.ready` alone, which the course accepts too.

**Cost.** After a rollback, a canceled recorded lesson is polled for about 70 s.

**Test.** `TestCourseListsALessonThatOnlyTheRecordersRemember`.
