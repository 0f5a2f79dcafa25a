# K337: A corrected clock step leaves a gap in the attendance report

**Found by** an independent, model-run test, as a lead. It was reproduced in virtual time only.

**How it shows.** The floor nodes' clocks are an hour ahead for a part of a lesson of two minutes. The rows are right, but the report is `UNVERIFIED`, with a gap from the step until an hour after the correction.
After a step back and its correction, the gap runs from the class's creation to the step.

**Cause.** A shard records outages in wall time. The cores' reports remove that of a forward step. A step back is recorded as an outage between the two readings, and nothing removes it, because it can hide a real outage of any length.
The rows are dated through `DatedPeriod`s, which map class times, and an outage has no class time.

**Why it is open.** After a step, one wall time belongs to two periods, so a stored outage cannot be converted. A fix must store class times with each outage, and let the cores confirm one whose length is unknown. That changes the stored state and
the rule that clears a mark, whose errors hide real gaps, as in [K275](k275-cleared-real-gap.md). With a core down for 30 s under the wrong clock, the gap covered that time in both directions.

**Failed attempt.** Cores that are older than the class were allowed to confirm the outage of a step back. That removed this outage, and a power loss with a step back kept its gap. But the report still had a gap of 59 min 47 s, so the change was dropped.

**A second cause** showed in that attempt: the forward step alone leaves those 59 min 47 s, without any correction. By the code, `ApplyCoreStatus` dates the start of a core's process by its uptime and the stepped clock.
It stores the time from the core's previous status to that start as a silence, as if the core had restarted, and nothing removes it. A fix must also store which process sent the previous status.

**Test.** `TestCorrectedClockStepLeavesNoGapOutsideTheLesson` is expected to fail.
