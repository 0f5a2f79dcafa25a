# K314: A forward clock step ended a removal early if the class was idle

**Found by** an independent, model-run test of [K269's fix](k269-clock-step-in-a-power-loss.md) on real processes. The teacher removed a student and left, the cores dropped the class, and the wall clocks stepped by 10 minutes.
The student heard the returning teacher 42 s after the removal.

**Cause.** A core that started the clock of an idle class trusted the wall clock for the whole break.

**Fix.** Only the time that floor control has run without an outage or a forward step counts, [as for an old clock file](k289-removal-repeated-after-a-break.md). The rest may be a step. Floor control gives that period in class time,
by the dates of the reports, because the class clock lags the class's age after a step during the lesson.

**Cost.** A removal from just before a break is repeated if floor control has had an outage too recently to have measured the rest of its minute.

**Without a quorum.** The first fix still trusted the wall clock if the core of an idle class reached no floor node. In the simulator, the removed student then played 666 frames within the minute.
Such a core now takes the whole break for a possible step (`TestRemovalKeepsItsMinuteThroughAStepInAnIdleClassWithoutAQuorum`, which fails without that; not run on real processes).
The cost is that a removal from the last 30 s before the break is repeated then, which [K289](k289-removal-repeated-after-a-break.md) lists.

**Still open.** Floor control measures in whole seconds. In the simulator, a step of 1 s goes unnoticed, and one of 2 s does not. By reading, up to 4 s can, if only the core's clock steps. A hold for any difference would repeat removals after every short break.
K269 lists it, and `TestRemovalKeepsItsMinuteThroughASmallStepInAnIdleClass` is expected to fail.

**Test.** `TestRemovalKeepsItsMinuteThroughAStepWhileTheClassIsIdle`.

**A failed attempt** also held removals if floor control answered without a measured period, and `TestRemovalFromAnEmptyClassEndsAfterItsMinute`, whose nodes have no wall clock, failed.
The guess that a class which nobody has attended lacks that period was wrong (`TestRemovalKeepsItsMinuteThroughAStepBeforeAnybodyHasAttended`).
