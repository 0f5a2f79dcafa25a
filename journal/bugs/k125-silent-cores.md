# K125: A silent core marks a complete attendance report (narrowed)

**Found by** a review of eased tests. It is the price of [K11](k11-unflagged-attendance.md)'s fix.

**Narrowed.** A silence while no teacher can have had a ticket no longer counts ([K224](k224-outage-before-a-future-lesson.md)). One from the hour before the lesson, or during it, does.

**Why the log cannot decide.** A shard has the same entries whether the core is dead, or serves the teacher and a relay's students behind a partition, after which both die.
`TestCoresDeathBeforeARecordedLessonIsNoGap` and `TestLostPartOfALessonStaysAGap` are those two runs.

**A first attempt, undone.** A returning core said when its previous process had ended, and only the time until then counted. A core that died within seconds of the silence's start thus excused all of it, although
its relays still had students whom nobody had reported. That was [K275](k275-cleared-real-gap.md).

**Fix for an idle core that returns.** Its status has the start of its previous process, and the classes that this process was serving or had not reported on. For any other class without students, the shard takes the two
processes for one that was idle in between, which has never marked a report. No time of death is needed, and a core with anything to report excuses nothing.

A file that the core writes while it runs would clear a gap wrongly if that disk stalled during the partition. So the record goes to tmpfs whenever the list changes, which covers a crash, and to the disk (`NODE.stopped`) only at a
clean stop, which covers a planned reboot. The next process removes both before it serves anything. The cost is one synced file at each stop and start, and two fields of disk format 9 in a process's first 30 statuses.

`TestDowntimeOfACoreThatDidNotServeTheClassIsNoGapOnceItReturns` and `TestStudentWhomOnlyDeadNodesHaveServedLeavesAGap` show both sides, and `TestNextProcessGetsOnlyTheRecordOfItsPredecessor` the store.

**What keeps its mark.** A core that served the class, as every core does during a lesson and while students or recorders wait for one. Any core of a class that has had students, because a relay keeps its clock and can record visits alone. Also one that has not returned, that has lost power or its container's `/dev/shm` without a clean stop,
or that was restarted again before floor control had asked it.

**Rejected on paper.** Excusing the time in which another core reports the teacher hides a lesson that the teacher's earlier device continues behind the partition.

**Not tried for those.** Students attend through a relay or a gateway. If each of those answered the shard's leader throughout a silence, no visit is missing. That needs a query to the whole fleet, a rule for nodes that join or
leave meanwhile, and a new mark for a teacher whom only relays have reported. One dead relay anywhere would keep the false mark.
