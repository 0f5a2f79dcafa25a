# A visit without a reported end lasted, or was a gap, until the class ended

**Found by** an independent, model-run test of the earlier fixes.

| How it showed | Cause | Fix |
|---|---|---|
| After a forced recovery, a visit of 6 s counted 86 s, unmarked | The recovery dropped its end, and the relay's later reports extended it | A new log epoch retires every recorder, and is a gap |
| SIGTERM of a gateway, or of a relay with an offline student, lost up to 10 s | The process exited with open visits | It ends them, and waits up to 1 s for the commit |
| If no session of a dead node resumed, the rest of the class was a gap, and hands stayed for 90 s | The node might only have been cut off | [Its parents' reports](attendance-coverage.md) show that it has no media |
| Hands fell at a relay that lacked only floor control for 100 s | It might have been dead | The same reports show that it is alive |

**Cost.** A stop without a quorum takes 1 s longer. Students who get no media for about a minute lose their hands, as offline ones do. Optional fields of format 5.

**Tests.** `TestVisitWhoseEndARecoveryDropsIsNotExtended`, `TestStoppedGatewayReportsItsOpenVisits`, `TestRelayEndsAnOfflineStudentsVisitBeforeItExits`,
`TestStudentWhoLeavesWithADeadRelayLeavesNoHandAndNoGap`, `TestStudentKeepsTheHandAtARelayThatOnlyLacksFloorControl`.
