# K125: A silent core marks a complete attendance report (open)

**Found by** a review of eased tests. It is the price of [K11](k11-unflagged-attendance.md)'s fix.

**Narrowed.** A silence while no teacher can have had a ticket no longer counts ([K224](k224-outage-before-a-future-lesson.md)). One from the hour before the lesson, or during it, does.

**Why the log cannot decide.** A shard has the same entries whether the core is dead, or serves the teacher and a relay's students behind a partition, after which both die.
`TestCoresDeathBeforeARecordedLessonIsNoGap` and `TestLostPartOfALessonStaysAGap` are those two runs.

**Fix for a core that returns.** Its status says when its previous process ended, and only the time until then counts. Before a lesson has started, that also confirms an outage of floor control in which the core was down.
The time is that of the leader's last query plus what has elapsed since, so the core's wall clock does not matter.

A file that the core writes while it runs would clear a gap wrongly if that disk stalled during the partition. So the record goes to tmpfs each second, which covers a crash, and to the disk (`NODE.stopped`) only at a
clean stop, which covers a planned reboot. The next process removes that file before it serves anything, and a shard ignores an end that precedes the core's last status.
The cost is one write to tmpfs a second, one synced file at each stop and start, and a field of disk format 9.

`TestTimeInWhichACoreWasDownIsNoGapOnceItReturns` and `TestTimeInWhichACoreRanUnseenStaysAGapAfterItsRestart` show both sides, and `TestNextProcessGetsOnlyTheRunEndsOfItsPredecessor` the store.

**What keeps its mark.** A core that has not returned, that has lost power or its container's `/dev/shm` without a clean stop, or that was restarted again before floor control had asked it.
A restart of all nodes during a lesson keeps its mark too.

**Not tried for those.** Students attend through a relay or a gateway. If each of those answered the shard's leader throughout a silence, no visit is missing. That needs a query to the whole fleet, a rule for nodes that join or
leave meanwhile, and a new mark for a teacher whom only relays have reported. One dead relay anywhere would keep the false mark.

**That attempt is undone,** with its tests and its field, because it caused [K275](k275-cleared-real-gap.md). A false mark is the harmless side.
