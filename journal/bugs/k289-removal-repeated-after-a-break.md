# K289: A removal was repeated after a break, if a core had been stopped earlier

**Found by** an independent, model-run test of [K269's fix](k269-clock-step-in-a-power-loss.md), which caused it. The primary core stopped during a lesson. The teacher removed a student and left for 90 s, and that core started again.
The student was removed for another minute.

**Cause.** The core's old clock file said that the class had been interrupted, so it took the whole break for a possible step of the clocks.

**Fix.** Floor control tells a core for how long its log has run without an outage or a forward step. If the class has gone on after the core's file, that time is no step.

**Rejected.** Ignoring an old file altogether. That core can also be the one that starts the clock after a power loss.

**A core that stopped as the teacher left** still repeated the removal, because the class had not gone on after its file. Its hold now starts 4 s, the measurement's error, before the end of the time that floor control has measured.
So it holds the removals that may still be in force, and no others.

**Failed attempt.** Treating that class as idle, which needs no hold for a difference within those 4 s. After a step of 1 s, the student then got 59 frames within the minute.

**Limit.** A removal is still repeated after a recent outage of floor control. A core that starts an idle class without a quorum [repeats it too](k314-step-while-a-class-is-idle.md).
The core cannot tell the break from a step then, and a removal must last at least a minute. It is a known issue: `TestRemovalIsNotRepeatedAfterABreakThatEndsInAnOutage` is expected to fail.
Shortening the hold once floor control has measured the break was not tried, because holds spread by heartbeats and only grow.

**Tests.** `TestRemovalIsNotRepeatedByACoreThatWasDownDuringABreak`, `TestRemovalIsNotRepeatedByACoreThatStoppedAsTheTeacherLeft`, and `TestRemovalKeepsItsMinuteThroughAStepWhileAnInterruptedCoreIsDown`, which the failed attempt fails.
The last two ran in virtual time only.
