# A lesson that floor control did not see was reported as complete

**Found by** an independent, model-run test of the fixes to requests and the class lifecycle.

**How it showed.** Each report lacked `is_incomplete`. A lesson of 33 s during an outage counted as 0 s, if the class was scheduled or had just been created.
A student in the teacher's cut-off region had 33 of 77 s.

**Cause.** Three exceptions assumed that nothing could have been lost: before a scheduled start, before a class's first entry in its shard, and at a cut-off
relay at which no visit started. But a teacher can start and be heard without a quorum, while the log says `waiting` or `away`.

**Fix.** One rule: time in which a part of the class could not commit is a gap, whatever the log says about the class.
- A shard's outage counts from the class's creation, which now causes a first entry.
- A node with students reports a gap after 15 s without a committed report.
- So does a core that has the teacher and no path to a quorum for 10 s. Nobody had reported that case, in which the relays still reach floor control.
- A relay also attests its gap every 10 s. Cores report it, and clients carry it, so it outlives a relay that floor control has never heard of.

**Rejected.** Crediting the partition as live time would also credit the students on the other side, who heard nothing. The core's first timer restarted
with each reload of the teacher; a test showed the missing seconds.

**Cost.** More reports are marked although they lack nothing: after an outage days before a scheduled start, and if the creating gateway's wall clock is over
10 s behind the shard leader's. One more log entry for each creation. One more kind of attestation.

**Tests.** `TestOutageIsAGapUnlessTheClassHasEnded`, `TestTimeBeforeTheFirstEntryIsAnOutage`, `TestPartitionThatLosesNoVisitIsAGapOnlyWhileItLasts`,
`TestLessonThatNoCoreCouldCommitIsAGap`, `TestCoresReportTheGapOfARelayThatDiesWhileCutOff`.
