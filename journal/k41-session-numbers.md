# Teachers' incarnations collided, and a new tab was told that it was replaced

**Found by** the project's random schedules and by reading: see [epochs](epochs.md) and [admission](admission.md).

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

**Open.** Swarm seed 60200351 with `--intensity 5` fails `lost_events`, on a7ea9ab too. Two sessions of a teacher wait for the gateways, join at the
same moment, and the newer one ends. In the trace, the device that began first repeats its request 129 ms after the other, and so takes the epoch from it.
For every node that is an ordinary second join, which must win. No event is lost: the checker goes on expecting events at the session that ended.

Ordering sessions by their first attempt was rejected by reasoning. A gateway that backdated session numbers would break their use as times in a rollback.
Cores that compared the devices' waits would decide outside the log, so one could dismiss a session while another forwards its claim, and both would end.
A safe fix must store that time with each epoch, and was not tried. `TestKnownMisses/K41` has the shrunk scenario.
