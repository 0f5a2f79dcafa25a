# K271: A removal lasts seconds if the cores restart during a partition

An independent, model-run test cut floor control off from the cores and relays, removed a student through the API, and restarted the cores in turn. The student attended until the partition ended, and was back within 12 s.

**Cause.** `removals/delayed.go` counted the minute from the commit if every core had restarted, as if the class had been down. Restarted cores recover from the relays, and keep serving the student.

**Failed attempt.** Ending such a removal only if the student has no visit in the last minute passed the new test. It failed `TestLateRemovalDismissesAStudentWhoHasStayedConnected` and
`TestOnlyAPauseAtTheRemovalCountsTowardsItsMinute`, whose student stays connected while the cores are down or paused.

**Fix.** Such a removal now ends early only on proof that the student has not heard the teacher for a minute: either the student has had no visit, or no core or relay has had the teacher.
The cores have lost their reports, so the proof comes from the relays and gateways. Each that may have served the class must have reported on the whole time, and each core since. Without that proof, the minute counts from the stamp.

**Cost.** A removal can last a minute from its late stamp if a relay has restarted too, or is still cut off.

**Test.** `TestRemovalOutlastsAPartitionInWhichTheCoresRestart`, with restarts at the start and the end of the partition, with relays that stay cut off, and with relays that restart.
