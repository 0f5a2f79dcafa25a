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

## Still open

If the core fails that has the first attempt, the next cannot know whether it was proposed, and must answer pending. The teacher's client avoids that by refusing promotions itself once its core
reports a lost quorum, which after a stall takes up to 3 s. A moderator gets no such report. Sending it from every core would let one cut-off core refuse invitations although the others have a quorum, which was K133, so that was not built.
A run of the promise check on starved CPUs, in which the teacher changed cores several times a second, had this symptom too, and so did one invitation in the two later runs. `TestPromotionIsRefusedAlthoughItsCoreDiesAfterADiskHasStalled` is expected to fail.
