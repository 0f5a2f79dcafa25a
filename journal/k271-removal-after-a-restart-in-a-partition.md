# K271: A removal lasts seconds if the cores restart during a partition

An independent, model-run test cut floor control off from the cores and relays, removed a student through the API, and restarted the cores in turn. The student attended until the partition ended, and was back within 12 s.

**Cause.** `removals/delayed.go` counts the minute from the commit if every core has restarted, as if the class had been down. Restarted cores recover from the relays, and keep serving the student.

**Failed attempt.** Ending such a removal only if the student has no visit in the last minute passed the new test. It failed `TestLateRemovalDismissesAStudentWhoHasStayedConnected` and
`TestOnlyAPauseAtTheRemovalCountsTowardsItsMinute`, whose student stays connected while the cores are down or paused.

**Not tried.** Counting only the visits that overlap a period in which the teacher was heard.

It is open. `TestRemovalOutlastsAPartitionInWhichTheCoresRestart` is expected to fail.
