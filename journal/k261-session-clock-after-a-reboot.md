# K261: Session numbers decreased after a restart of all gateways

**Found by** an independent, model-run test of the core.

**How it showed.** One gateway had once started with its wall clock 10 minutes ahead. A student later joined without a quorum, and all gateways restarted. Each further join of that student got a lower number, and was dismissed as replaced.

**Cause.** The session clock never goes back, so it stayed ahead of every wall clock. The directory had only the time of the last join with a quorum, and a gateway resumed from that.
The [inheritance through tmpfs](k134-floor-stops.md) had meanwhile fixed the original script, which restarts only the processes. With tmpfs emptied, as by a reboot, it still failed.

**Fix.** The clock has two durable sources, which fail in different cases:

- Each gateway writes its reading and the machine's uptime to its disk every second. The next process adds the time that the uptime proves to have passed. That needs no wall clock and no quorum.
- The directory stores by how much the clock leads the log's wall time, and a gateway's first list continues it by that. This serves a gateway that was down during the joins, or has lost its disk.

**Rejected.** A lead over the gateway's own wall clock would add each correction of that clock to the session clock. A reservation in the directory runs out without a quorum, when joins must go on.

**Cost.** A small synced write a second on each gateway, and an optional field of format 9. A lead now outlasts a stop of the whole cluster.

**Limit.** Numbers can still decrease if no gateway that ran during the joins returns with its disk, and a clock has also stepped in that same loss of the quorum. No surviving state then depends on those joins.

**Tests.** `TestSessionClockSurvivesARebootWithoutTheDirectory`, `TestStoredSessionClockCountsOnlyTimeThatHasPassed` and `TestFirstListContinuesASessionClockThatIsAheadOfTheWallClock`.
