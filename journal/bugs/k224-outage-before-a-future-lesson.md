# K224: an outage long before a lesson marks its attendance

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A future lesson had its cores, from an early join or from a slide under an earlier release. All nodes were stopped a day before it,
as an upgrade requires. The lesson then ran without a fault, and its attendance had `is_incomplete` and a gap before the lesson.

**Cause.** A shard records the outages of every class with cores, because a teacher can start one without a quorum. Only the directory knows that a class
is dormant, and it keeps no history of that.

**Fix.** A class's record has the periods in which no teacher can have had a ticket: from its placement until it is due, without the 13 hours after each visit of a teacher. A change of the schedule, a start and
a restore end a period. The report omits a gap that lies in such periods, apart from at most 10 s, which is no gap anywhere. The entries that change a period do so themselves, because no list is read during an outage.

**What keeps its mark.** Earlier releases recorded no teacher's visit, and a restore can drop one. The first period then starts 13 hours after the upgrade or the restore. So the outage of the upgrade itself marks a class
that 4a4d6b9f has given cores: a teacher with a ticket could have taught in it, and no store can tell.

**Cost.** Up to 16 periods of about 12 bytes in the record of a class that gets its cores early.

**Tests.** `TestOutageWhileAClassIsDormantLeavesItsAttendanceComplete`, and `TestDormantPeriodsExcludeEveryTimeAtWhichATeacherCanHaveHadATicket` for each end of a period.

**Why the upgrade's mark cannot be removed.** Take two runs of 4a4d6b9f. In one, all nodes stop. In the other the floor nodes stop first, a teacher who had opened the lesson starts it and teaches, and then the other nodes and the
clients stop. That release writes neither a teacher's visit to the directory, nor a class clock or a time of stopping to a core's disk, so every store can be equal after both. The second run needs the mark.
`TestOutageOfTheUpgradeFromFormat8IsDormantForAFutureLesson` is expected to fail. Later upgrades have the dormant periods.

**A lead that is no bug.** After a restore, a lesson that is moved into the next hour, or that a student opens within an hour, is marked. Both are what follows if the restore has dropped the move or an early start
together with a part of the lesson: the operator repeats the move, and the students reconnect. The restored log is the same without that lesson, so the mark stays.
