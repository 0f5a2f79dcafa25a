# K248: A promotion took effect late after the leader's disk had stalled

**Found by** the promise check's new fault `stall-majority-disks`, with seed 2. An invitation 1.4 s after the stall was accepted 2.8 s later, where T12 demands a refusal.

**Cause.** [K121's fix](k121-late-epochs.md) let the leader report an overdue commit after 800 ms. A leader whose own disk stalls stops answering after a second.
If its last reply came before that report, clients let promotions through for a further 400 ms. And a leader that was elected just before the stall never applied an entry of its term, so it never began to count.

**Wrong guesses.** That a moderator's request went to two cores which noticed the loss in turn: 44 simulated cases were all refused. That was a second bug after all, [K336](k336-promotion-at-two-cores.md).

**Fix.** Each reply has the age of the last commit, and the client withholds promotions 850 ms after that commit. The limit needs no further reply. A new leader counts from its election. The cost is as before.

**Test.** `TestPromotionIsRefusedASecondAfterTheLeadersDiskAndThenAMajoritysStall` fails without either change.
