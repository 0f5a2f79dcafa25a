# Teachers' incarnations collided, and a new tab was told that it was replaced

**Found by** the project's random schedules and by reading: see [epochs](../decisions/epochs.md) and [admission](../decisions/admission.md).

**How it showed.** In 1 of 16,381 pairs of a teacher's sessions, the earlier one's video counted as old if it continued after the later
one. And a lone gateway that restarted with an earlier wall clock gave new sessions lower numbers.

**Cause.** The incarnation had 14 bits of the session number. The session clock lived only in the gateways' memory.

**Fix.** The teacher's incarnation has 28 bits. Sessions from one gateway cannot collide within 71 minutes, and others do in 1 of 268
million pairs. A gateway stores its newest session's time in the directory with each list, and reads the highest before it admits anybody.
Only the joins after its last list, normally a second's, are not covered.

**Rejected.** The whole session number would take 9 bytes of each frame. Choosing another incarnation on a collision fails for sessions
that never learn of each other.

**Cost.** Up to 2 bytes of each teacher's frame. `StreamID.Incarnation` of the Go client is a `uint32`.

**Tests.** `TestTeacherSessionsOfOneGatewayHaveDistinctStreams`, `TestSessionsGrowAcrossARestartWithAnEarlierWallClock`.

## Two devices that wait for a gateway

Swarm seeds 60200351, 62100597, 64100229 and 9100674 failed at `--intensity 5`: the device that began first repeated its join last, and took the class.

**Cause.** The simulator was wrong. Neither the Go client nor the teacher's page repeats a failed join, so each repetition is a new join, which gets a higher number
and must win. The simulator admitted the waiting devices in any order, but numbered and judged them in the order of the plan. Two requests that overlap can be ordered either way.

**Fix.** It now admits a person's waiting devices in the order of the plan, at the same instant if need be. They still race for the epoch, and no check has changed.

**Rejected.** Ordering sessions by their first attempt. Backdated numbers would break their use as times in a rollback, and cores that compared the waits would decide outside the log.

Seed 9100674 also failed `inconsistent_snapshots`. About 1,050 strokes became final between two of the checker's reads, and floor control retains 1,024, so it could not
verify two snapshots. It now fills such a gap with the committed strokes that its watch has delivered. Seed 81000096 was [a bug of the product](events-at-a-third-core.md).

**Tests.** `simultaneous-teacher-joins.yaml` and `earlier-device-joins-last.yaml` in `TestRegressionScenarios`.
