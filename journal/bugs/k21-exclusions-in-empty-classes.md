# Bans and removals applied late in a class without people or media

**Found by** independent, model-run tests of floor control, the clients and a record of clients.

**How it showed.** After an HTTP request to an empty class, the first joiner got the slide although banned, was dismissed although unbanned, or was still
removed after 75 s. In a class without media, WHEP refused a removed student for good.

**Cause.** Nodes enforce only stamped events, only a core or a teacher stamps, and a core hosted a class only while somebody was connected. A WHEP feed
took the newest stamp or frame as the class time.

**Fix.** The gateway [asks the cores to host the class](k30-abandoned-classes.md), and answers once the event has its stamp. A feed reads its client's class clock.

**Cost.** An exclusion over HTTP takes about 1.3 s in a class that no core hosts, a stamp's round trip in any other, and 4 s while no core runs.
In that last case it applies at the next check after a core's return.

**Tests.** `TestRemovalFromAnEmptyClassEndsAfterItsMinute`, `TestBanIsAnsweredAtItsStampOrTheTimeout`, `TestRemovalExpiresInAClassWithoutMedia`.

## A removal without cores outlasted its minute

**Found by** an independent, model-run test of that fix: with all cores down for 62 s, the minute began only at their return.

**Fix.** If a gateway removes an absent student from a class without a teacher, and the stamp is over 4 s late, a tick ends the removal with an unban
event a minute after its commit. It is an optional field of format 6.

**Failed attempt.** Doing so for every removal lets a student who attends behind a partition escape it, because the removal and its end then arrive
together (`TestRemovalOutlastsAPartitionBehindWhichItsStudentAttends` fails).

**Test.** `TestRemovalWithoutCoresEndsAfterItsMinute`.

## The same in a class that was going on

**Fix.** The cores' [statuses](k11-unflagged-attendance.md) tell dead from cut-off afterwards. If the stamp is over 4 s late, a core has restarted since the
commit, and none that answers has run throughout, the removal ends a minute after its commit. It lasts at least 5 s from its stamp, so that a student who has
stayed connected is dismissed.

**Cost.** An optional field of format 7.

**Tests.** `TestRemovalEndsAfterItsMinuteAlthoughALiveClassHasLostItsCores`, `TestLateRemovalDismissesAStudentWhoHasStayedConnected`.

## The same with paused cores

**Found by** that review, and on real processes by an independent, model-run test: after a pause of 70 s, the student was refused for over 130 s.

**Cause.** A paused core's uptime includes the pause, so it counted as one that may have served the student.

**Fix.** A status also dates the core's last pause of over 7 s. A pause in which the stamp was due counts as a restart. A later one does not, because the student may have attended until then.

**Cost.** Two optional fields of the status. A pause that the machine's monotonic clock does not show is still taken for a partition.

**Tests.** `TestRemovalEndsAfterItsMinuteAlthoughTheCoresArePaused`, `TestOnlyAPauseAtTheRemovalCountsTowardsItsMinute`.

## The same with cut-off cores

**Found by** that review too (K145). A student who had stayed away for the whole minute of a partition was refused for another minute.

**Cause.** A core that has kept running may have served the student, so the minute always began at the stamp.

**Fix.** The attendance tells. Such a removal now ends once the student has been out for a minute: since the stamp by its enforcement, and before it by the reports of all cores and of every node that
a parent has seen. If a report is missing, the minute counts from the stamp, because the student may have attended there.

**Cost.** An optional field of format 9.

**Tests.** `TestRemovalEndsAfterItsMinuteAlthoughTheCoresAreCutOff` and `TestRemovalWhileTheCoresAreCutOffEndsAMinuteAfterTheStudentsLastVisit`. The second replaces a test that
demanded the refusal of the absent student, and fails if the rule ignores visits or missing reports.
