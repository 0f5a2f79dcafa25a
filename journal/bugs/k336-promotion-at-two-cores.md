# K336: A moderator's invitation was not refused while the cores noticed a stall

**Found by** the promise check, with seed 64301. An invitation 2.5 s after a majority's disks had stalled was accepted 1.8 s later, where T12 demands a refusal.
That history was not kept. The cause below gives the same symptom in virtual time, for each invitation in a window of 280 ms. Nothing is acknowledged without a quorum: the invitation is pending, and commits after the repair.

**Cause.** A moderator's requests go to [a core that shows a quorum](k133-staff-requests.md). Cores report one loss in turn, so the requests moved to another core and back, and each move repeated them.
A core may refuse a promotion only if it has seen every attempt, so neither could. After a death of floor nodes, the moves are over within the first second. After a stall they come about 2 s later. A teacher's reload changes the cores' ranks, and had the same effect.

**Fix.** A move repeats nothing if the previous core was heard in the last 50 ms, as it is when its own heartbeat causes the move. That core refuses the promotion itself.

**Failed attempts.** Asking only that the previous core be responsive, or not down. An idle core counts as both for about a second after its death, so a request to a dead core had no answer within 500 ms.
Asking also that it lack a quorum left the reload open: in two runs of 22 stalls, two invitations that preceded the teacher's departure by 230 ms were not refused.

**Cost.** If only that core has lost floor control, a staff member's request that waits there is repeated at the next after the usual second, and not at the move. An invitation that waits there is refused.

**Tests.** `TestEveryPromotionIsRefusedWhileTheCoresNoticeAStalledDisk` and `TestModeratorsPromotionIsRefusedWhileTheTeacherReloadsInAStall` fail without the fix.

With the fix and the change below, a run of 23 stalls and two small classes held every rule, and all 52 invitations were refused in time. An earlier one on starved CPUs was inconclusive, with 12 of 35 failed, ten of them the teacher's.

## The check counted from too early

In one of those runs, an invitation 1.04 s after the fault's start failed the rule, although a hand was still acknowledged about 0.2 s after that start. The check had not waited for `strace` to attach.
It now measures that delay, and counts the second from its end, or from the 500 ms that an injection may take. Other faults and rules count as before (`TestRefusalsAreDueASecondAfterTheDisksHaveStalled`).

## A core that fails

If the core failed that had the first attempt, the next could not know whether it was proposed, and had to answer pending. The teacher's client avoided that by refusing promotions itself once its core
reported a lost quorum, which after a stall took up to 3 s. A moderator got no such report, and a report expired after 500 ms, so a stalled core's teacher sent promotions again.
A run of the promise check on starved CPUs, in which the teacher changed cores several times a second, had this symptom too, and so did one invitation in the two later runs.

**Fix.** The report is now a flag in every heartbeat, and the separate message is deleted. A client trusts the newest heartbeat of the core that takes its requests, however old it is.
While the flag is set, a new promotion waits in the client for 150 ms, in case an election ends, and is then refused there. No node has seen it, so it cannot take effect.
If a relay takes the requests, all cores must have the flag. One cut-off core would otherwise refuse invitations although the others have a quorum, which was K133.

**Withdrawal.** An invitation that is sent before any heartbeat has the flag stays pending, as T12 allows for the first second of a loss. If it is still unanswered after 3 s and the flag is set,
its further attempts are marked as withdrawn. The first attempt in the log decides, so a core that resumes later with the original changes nothing.

**Limit.** An original that a leader had appended before the loss can still be committed, and is then acknowledged. A confirmation in a second entry would have the same window.
Reverting such an invitation was rejected, because the student would lose the raised hand and see the invitation for an instant.

**Tests.** `TestPromotionIsRefusedAlthoughItsCoreDiesAfterADiskHasStalled` passes. In `TestPromotionIsRefusedAlthoughANodeStallsWithoutAQuorum`, 3 of 16 cases fail without the fix.
`TestPendingInvitationIsWithdrawnInALongOutage` fails without the withdrawal.
On real processes with a stopped core and no quorum, three runs of three refused the invitation after about 155 ms.
