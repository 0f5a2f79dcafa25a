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

**The double fault.** Numbers still decreased if no gateway that ran during the joins returned with its disk, and the directory had not learned the clock's lead. The first guess, that no surviving state depends on those joins, was wrong:
on real processes, the student's earlier session stayed connected, and a later join did not replace it. Each core now sends the gateways the time of the newest session that it has verified, four times a second.
A student's counts only once a relay has announced it with its proof, so a stolen relay cannot advance the clock.

**Still open.** If the cores have restarted too, only the clients have those numbers, until one reconnects. A gateway cannot know of them, so no fix is possible without refusing joins for good.
A join that precedes the first message of a core can also get a lower number. Joining again then works. `TestSessionNumbersGrowWithoutAnySurvivingState` is expected to fail, and shows both: its gateway has heard from nobody.

**Tests.** `TestSessionNumbersGrowAfterEveryGatewayLosesItsDiskWithoutAQuorum`, `TestSessionClockSurvivesARebootWithoutTheDirectory`, `TestStoredSessionClockCountsOnlyTimeThatHasPassed` and `TestFirstListContinuesASessionClockThatIsAheadOfTheWallClock`.

**An intermittent failure in CI.** The first of these tests joined as soon as `status` passed. After a fast election that is 150 ms after the gateways' start, and can precede a core's next message, so the test ran into the open case.
With the floor nodes paused instead of killed, which saves the election, 1 of 28 runs gave a number an hour too low. The test now waits until each gateway has saved a clock that has reached the older session, which only a core can cause, and then joins once.
