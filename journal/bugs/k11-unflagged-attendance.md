# Lost attendance was reported as complete

**Found by** independent, model-run tests of floor control and of a record of clients under faults.

**How it showed.** A relay without open visits served a student during a loss of the quorum and died: no row, and no `is_incomplete`. After an outage and a
restart of the cluster, every student had 11 of 60 s. A teacher who joined without a quorum taught for 55 s, of which 10 counted.

**Cause.** A period without committed reports was taken to have no visits. A live period began at the epoch's stamp, which waits for the quorum.

**Fix.**
- A shard's leader appends a tick every second. A running class records an outage when two of its entries are over 10 s apart on the leaders' wall clocks.
- A teacher's claim says how long it has waited, and the live period begins that much earlier. The lesson above now counts in full.
- An absence beyond the limit of live periods is a gap. A recorder keeps its class clock until the next is set; before, it discarded its waiting visits.

**Wrong guesses.** Gaps reported by the cores would be in class time, but a restart of the cluster loses them too. The first version merged outages only in
the floor client. Its tests passed and the original scripts did not, because the gateway decoded pages on its own. Both now share `DecodeAttendancePage`.

**Later.** [One rule](attendance-coverage.md) replaced the marking of every outage and partition.

**Cost.** One log entry per shard every second, and optional fields of format 4. Every outage over 10 s marks the report, also if nothing was lost, and so
does a step of 10 s between leaders' wall clocks.

**Tests.** `TestVisitThatIsLostInAnOutageLeavesAGap`, `TestOutageIsAGapUnlessTheClassHasEnded`, `TestLessonOfATeacherWhoJoinsWithoutAQuorumIsAttended`,
`TestAbsenceBeyondTheLivePeriodLimitIsAGap`, `TestWaitingVisitsAreReportedAfterARelayLosesTheClassClock`.

## A lesson that no node or client outlives

**Cause.** An idle core sent nothing, so floor control could not tell it from one that served a lesson behind a partition and died.

**Fix.** A report says that nobody attended only if every core accounts for the time. At each tick a shard's leader queries its classes' cores, also the
replaced ones that are silent, and the next tick carries their uptimes. A silence of over 15 s is a gap until the same process answers.

**Failed attempts.** Counting those gaps in every report marks a complete lesson after the death of one core, even days earlier, which
`TestCoresDeathBeforeARecordedLessonIsNoGap` shows. So they count only while no student has time attended. A teacher who joins to read the report does not
clear them. A paused leader once dated a waiting status 30 s late, so a tick ignores one that is over 4 s old.

**Still open.** If the class goes on with new clients, the lost part is unmarked (`TestLostPartOfALessonStaysAGap` is expected to fail). That history equals a
core's crash before the lesson. Only durable state at the cores could tell them apart.

**Cost.** Two small messages a second for each shard and core, and optional fields of format 7. A report without time attended is marked if a core was down
for over about 13 s, also after a drain.

**Tests.** `TestLessonThatNoNodeOrClientOutlivesLeavesAGap`, `TestSilentCoreMarksAnEmptyReportUntilItsProcessAnswers`, `TestQuickRestartOfCoresMarksNoEmptyReport`.

## A lesson that the restore of a format 3 backup dropped

**Found by** an independent, model-run test of the operator's tools: the report was empty and unmarked.

**Cause.** A restore shows as an outage since the class's last entry, but entries before format 4 have no time.

**Fix.** If such a class gets its first command in a new log epoch, the time since its creation is a gap. A plain upgrade marks nothing
(`TestClassOfFormat3HasAGapAfterARestoreButNotAfterAnUpgrade`).
