# K130: a term's timetable with slides overloaded the cluster

**Found by** independent, model-run tests of the allowed sizes and of the clients, and a review of the design.

**How it showed.** 600 recorded lessons with one slide each took 5.8 CPU cores with no client. All 40 classes of an evening got the same three cores.
`class.started` came up to 40 s late. By the code, no lesson could change `is_recorded` after a restore.

**Causes.** Any upload or ban placed a class, and a placed class counted as running: recorders captured it, gateways read it one after the other,
and the placement balanced the number of placed classes whatever their starts. `checkScheduleChange` took a possibly lost placement for a real one.

**Fix.**

- Slides, quizzes and bans go to the shard of a class without cores, and get their stamps at its placement. Until then ticks skip the class, and it records no outage.
- A join still places a class. The directory marks it *dormant* while it is not due and no teacher's ticket can exist, and recorders, checks and `status` skip it.
  A join of a teacher or moderator wakes it for 13 hours, and so do a connected teacher and a postponement.
- Cores and shards are balanced among the classes that start within 90 minutes of each other.
- Each class has its own check, and each shard its own placements.

**Rejected.** Taking the cores away again: a teacher could reconnect with a ticket that names them. Recording only from the `class.started` milestone:
an early start would lose up to 10 s. Refusing students' early joins: the course page offers them.

**Cost.** A lesson that a teacher opens early is captured for 13 hours. Such a join always needs a quorum, and recorders need about a second after it, so a start
within that second gives a marked gap (76 ms in one run). A student's early join still fixes `is_recorded`
and `max_video_layer`, because that student has been told their values, and the shard's ticks then include the class. Rules of disk format 9.

**Tests.** `TestTermOfPreparedLessonsCostsNothingAndItsEveningIsSpread` has 5,000 lessons with a real floor node and gateway, but no core or recorder.
`TestPreparedLessonIsRecordedOnlyOnceATeacherHasJoined` runs one lesson on real processes.
`TestNoHTTPWriteGivesAFutureClassItsCores`, `TestPlacedClassIsDormantUnlessItIsDueOrATeacherCanStartIt`,
`TestClassWithoutCoresIgnoresTicksAndThenStartsLikeANewOne`, `TestStalledShardAndDormantClassesDelayNoOtherCheck`, `TestRestoreLeavesFutureLessonsChangeable`.
