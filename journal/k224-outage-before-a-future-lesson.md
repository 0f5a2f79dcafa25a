# K224: an outage long before a lesson marks its attendance (open)

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A future lesson had its cores, from an early join or from a slide under an earlier release. All nodes were stopped a day before it,
as an upgrade requires. The lesson then ran without a fault, and its attendance had `is_incomplete` and a gap before the lesson.

**Cause.** A shard records the outages of every class with cores, because a teacher can start one without a quorum. Only the directory knows that a class
is dormant, and it keeps no history of that.

**No fix was tried.** One would store the periods of dormancy, and omit the gaps inside them. It must keep the gaps in which a teacher can have
had a ticket, and earlier releases recorded no such time. Until then the report errs toward the mark, and its visits are right.

**Test.** `TestOutageWhileAClassIsDormantLeavesItsAttendanceComplete` is expected to fail.
