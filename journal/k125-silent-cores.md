# K125: A silent core marks a complete attendance report (open)

**Found by** a review of eased tests. It is the price of [K11](k11-unflagged-attendance.md)'s fix.

**Narrowed.** A silence while no teacher can have had a ticket no longer counts ([K224](k224-outage-before-a-future-lesson.md)). One from the hour before the lesson, or during it, does.

**Why the log cannot decide.** A shard has the same entries whether the core is dead, or serves the teacher and a relay's students behind a partition, after which both die.
`TestCoresDeathBeforeARecordedLessonIsNoGap` and `TestLostPartOfALessonStaysAGap` are those two runs.

**Rejected on paper.** A file in which a core notes its teachers, or its last second, clears only the gap of a core that returns. It also clears it wrongly if that disk stalled or was full during the partition.

**Not tried.** Students attend through a relay or a gateway. If each of those answered the shard's leader throughout a silence, no visit is missing. That needs a query to the whole fleet, a rule for nodes that join or
leave meanwhile, and a new mark for a teacher whom only relays have reported. One dead relay anywhere would keep the false mark.
