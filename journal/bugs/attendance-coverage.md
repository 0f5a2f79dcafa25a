# Attendance was marked by its faults, not by its losses

**Found by** independent, model-run tests of [the earlier fixes](attendance-gaps-behind-a-partition.md), and of a record of clients.

**How it showed.** A cut-off WHEP gateway served students and died: no rows, and no `is_incomplete`. With all cores down, 45 s of a teacher's absence counted
as attended, unmarked. In the other direction, every outage over 10 s and every relay's partition marked a report that lacked nothing.

**Cause.** A gap was a node's own statement that it had waited. A node that dies cannot make it, and one that survives has lost nothing.

**Fix.** A gap is now computed when the report is read, as time that a node must report on and has not.
- Every core and relay reports which nodes and gateways take the class from it. A report covers its own node from the start of its process.
- Cores have no parent. They must report on each outage of the shard, on each node's long wait, and on the time that a cut-off core attests to the teacher's client.
- Cores report when they have the teacher. Where that differs from the log's live periods for 10 to 15 s, there is a gap.

So a partition marks the report while it lasts, and afterwards only if a node died in it or the log missed the teacher.

**Rejected.** A set of waiting recorders in the attestation would reach every viewer, and has no merge order. Hosting every idle class after an outage would
clear it sooner, but load the cores just as they recover. Dropping the older rule for a silent relay's open visits would miss a region that is lost with its teacher.

**Two cases cannot be decided,** because every surviving process has the same history with and without a lesson. If a region is cut off before anyone reports the
teacher, and its nodes and clients all end, floor control sees only a dead core; marking that would mark every class with a core down before its start. If
a core restarts during an outage of floor control, the report is marked, although the class may have been idle.

**An independent, model-run test of this rule** found that it ignored any number of losses under 15 s. That allowance now applies only right after a node's
last report; other periods count beyond 5 s (`TestShortVisitAtAGatewayThatNeverReportsIsAGap`, `TestShortAbsencesOfTheTeacherAddUpToAGap`). A crash before the
teacher's join also marked the whole lesson (`TestRelaysDeathBeforeTheTeacherJoinsIsNoGap`).

**Cost.** Cores, hubs and relays with only standbys now report every 10 s too, with about 25 bytes for each child. Optional fields of format 5. The gap attestation names cores.

**Tests.** `TestRelayReportsAGatewayThatServesStudentsWithoutReporting`, `TestTeacherReportsACoreThatDiesWhileCutOff`, `TestTeacherWhoLeavesWithoutAQuorumLeavesAGap`,
`TestPartitionThatLosesNoVisitIsAGapOnlyWhileItLasts`, `TestOutageIsNoGapOnceEveryCoreHasReportedOnIt`.

## An idle class stayed marked although its cores survived the outage

Cores reported on an outage only at the next lesson, so any restart in the days between marked the report.

**Failed attempt.** For a minute after an outage, gateways asked the cores to host each idle class. That cleared the mark, but an independent, model-run test
showed the load that was feared above: cores read the slides of 200 scheduled classes at once, and a live class's strokes waited up to 13 s. Skipping the slides
would leave the boards and heartbeats, so it was undone (`TestOutageMakesNoCoreHostAnIdleClass`).

**Fix.** A core's [status](k11-unflagged-attendance.md) confirms an outage for every class on which it has nothing to report, without hosting any
(`TestCoresReportOnTheOutageOfAnIdleClass`, `TestOnlyAStatusThatSpansTheOutageConfirmsIt`). Doing so for a class that has had students failed
`TestVisitThatIsLostInAnOutageLeavesAGap`, so such a class still waits for a report.

An independent, model-run test of attendance reports found that one early visitor therefore kept the bug: a core's restart after the outage marked the report for good.
Such a class now keeps the statuses' confirmations, and the next report of any of its cores removes the outage (`TestOnlyARestartWithinTheOutageMarksAVisitedClass`).

A core that is down in the outage remains undecidable, since cores store nothing. Ignoring outages before a scheduled start would hide a lesson that
was started early without a quorum, which `TestOutageIsAGapUnlessTheClassHasEnded` forbids.

## An outage stayed marked for 10 s after its end

**Found by** `TestFaultOutageThatLosesNothingLeavesTheAttendanceComplete`. On a loaded machine, 4 of 12 runs had that delay.

**Cause.** Two new reports of each core confirm an outage. If the one that waited had been committed, and only its answer was lost, the second came a whole interval later.

**Fix.** A recorder follows a late report with another at once (`TestOutageIsConfirmedAtOnceAfterAReportHasLostItsAnswer`). That costs one small entry for each recorder and outage.
