# The time attended was too short or too long

**Found by** independent, model-run tests of floor control, the clients and a record of clients. The second device was found by reading the fix.

| How it showed | Cause | Fix |
|---|---|---|
| After 90 visits before the lesson, 0 of 30 s counted. A second device that reconnects often had the same effect | Beyond 64 intervals, each merged gap was deducted whole | Only its live part that no open visit covers is deducted |
| 50 s offline counted, when the student's relay died too | A dead relay's visit was extended by up to 60 s | By up to 15 s. A relay that may have lived longer leaves a gap |
| Four outages of 5.5 s halved a WHEP student's time | A visit ended at ICE's 5 s of silence | It ends after 9 s, because a player's packets can be 3 s apart |
| A hand stayed raised after the relay died and the student left | A silent relay's visit counted forever | For a minute in which other nodes report |
| 35 s after an acknowledged end counted, with all cores down | Visits ended at the end's stamp | Later reports date the end's commit, which counts if the stamp is over 3 s later |

**Failed attempt.** A limit in class time alone lowered the hands of a cut-off relay right after a long outage.

**Cost.** A relay that is cut off for 15 to 60 s and then dies now costs its students that time, with a gap. A WHEP outage of up to 9 s may count as attended.
The rule for hands was [refined later](visits-that-never-end.md).

**Tests.** `TestManyReconnectsDeductOnlyMissedLiveTime`, `TestOfflineTimeAfterARelaysDeathIsNotAttended`, `TestOnlyALongSilenceIsDeductedFromAttendance`,
`TestHandOfADeadRelaysStudentIsLowered`, `TestVisitsEndWithTheClassAlthoughItsStampIsLate`.

**A false gap** of 16 s was found by an independent, model-run test of the fixes: `sendReport` counted a wait from the previous report although the recorder
had been idle since. It no longer does (`TestShortWaitAfterAnIdlePeriodIsNoGap`), and [a wait alone is no gap](attendance-coverage.md).

## A teacher's absence counted while no core reached floor control

**Found by** an independent, model-run test of a record of clients: a lesson of 5 s counted 52 s, and 35 s for a student who joined after it.

**Cause.** Only a core's claim of the epoch ends a live period, and that needs a quorum.

**Fix.** Live time counts only up to 5 s after any node last had the teacher, as it does with a quorum. Relays report that from their heartbeats, together
with their visits, because the cores' word alone would erase a lesson whose cores died before they could report. Time is deducted once every node has
reported on it or is overdue, and never where a rollback has dropped reports. The report still marks a long difference from the log as a gap.

**Cost.** Optional fields of format 6. If all cores are down, the time after the first 5 s no longer counts, even if the teacher waits. A WHEP student
loses time, within a gap, if every core and relay of the class dies in an outage of floor control.

**Tests.** `TestTeachersAbsenceWithoutAQuorumIsNotAttended`, `TestTeachersAbsenceWithoutCoresIsNotAttended`, `TestLessonCountsAlthoughItsCoresDieBeforeTheyReport`,
`TestTimeIsAttendedUntilTheTeachersCoreIsOverdue`, `TestTimeWhoseReportsARollbackDropsIsAttended`.

## Short outages were deducted over ICE-TCP

**Found by** an independent, model-run test of a record of clients: five outages of 4 to 5.5 s cost 21 to 31 s.

**Cause.** An outage counted as attended only if its connection survived. A stalled TCP connection is in backoff, so a new one replaces it.

**Fix.** A recorder marks the end of a visit whose connection had fallen silent. If the same session starts another within 8 s, the time between counts. Those
students now lose at most 0.4 s.

**Cost.** An outage of up to 8 s may count as attended. An optional field of format 7.

**Tests.** `TestShortOutageThatEndsOnAnotherConnectionIsAttended`, `TestOnlyAShortLossOfASessionsConnectionIsAttended`.
