# K247: A step of floor control's clock ended a removal early

An independent, model-run test of the core removed a student from a class without a teacher, and stepped the floor nodes' wall clocks forward by 55 s. The student was back after 10 s.

**Cause.** While a removal's stamp is late or not yet known to be timely, [floor control ends it](k21-exclusions-in-empty-classes.md) by the difference of two wall times in the log. All three of those timers did so. A step back prolonged them.

**Fix.** They now count the log's ticks, which a leader proposes once a second by its monotonic clock. Each tick moves the stored times by whatever else the wall clock has done, so they stay comparable with the cores' statuses.

**Cost.** An optional field of format 9. Time without a quorum does not count, because the log cannot tell it from a step. Such a removal ends a minute after its stamp at the latest.
A new leader ticks at once, so a change of the leader can count as up to a second.

**Test.** `TestRemovalKeepsItsMinuteThroughAStepOfFloorControlsClock` has each timer with four steps. All twelve cases failed without the fix.
