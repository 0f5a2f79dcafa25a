# K314: A forward clock step ended a removal early if the class was idle

**Found by** an independent, model-run test of [K269's fix](k269-clock-step-in-a-power-loss.md) on real processes. The teacher removed a student and left, the cores dropped the class, and the wall clocks stepped by 10 minutes.
The student heard the returning teacher 42 s after the removal.

**Cause.** A core that started the clock of an idle class trusted the wall clock for the whole break.

**Fix.** Only the time that floor control has run without an outage or a forward step counts, [as for an old clock file](k289-removal-repeated-after-a-break.md). The rest may be a step. Floor control gives that period in class time,
by the dates of the reports, because the class clock lags the class's age after a step during the lesson.

**Cost.** A removal from just before a break is repeated if floor control has had an outage too recently to have measured the rest of its minute.

**Limit.** A step of up to 4 s goes unnoticed. So does any step if the core of an idle class reaches no floor node.

**Test.** `TestRemovalKeepsItsMinuteThroughAStepWhileTheClassIsIdle`.
