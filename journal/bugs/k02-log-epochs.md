# K2: after a rollback, acknowledged events reached nobody

Found by independent, model-run tests of the operator's tools and of cores and relays. After a restore or `force-recovery`, new strokes and bans were
acknowledged and never delivered, or nothing was acknowledged.

**Cause.** A class's ID and an event's index were taken to name one event for ever. A rollback reuses indexes that clients, relays and cores still hold.

**Fix.** A restored majority, like a forced recovery, moves to a new *log epoch* in the high bits of the Raft term. Tickets, watches and proposals
name the epoch. A batch of another epoch has no effect, and a node that learns of another from a leader with a quorum drops the class and dismisses its
sessions. Students join again with empty state. The directory raises each running class's generation above any that it may have lost.

A counter would repeat when one backup is restored twice. A value drawn by `replica restore` would differ between the replicas.

The first version added a random step to the highest known epoch. An independent, model-run test of the fix showed that this lost data: the members of a
second rollback need not know the first, so they could draw the lower epoch, and a survivor of the first then overruled them. Epochs now follow the
wall clock, and the random step remains for a clock that is evidently wrong.

Reading that fix showed that one wrong clock brought the loss back, and the simulated cluster confirmed it. There are now two independent rules:

| Rule | Test |
|---|---|
| An epoch takes a time on which a majority's clocks agree within a minute. Otherwise the rollback waits, and the status says why | `TestOneWrongClockDoesNotMisorderLogEpochs`, `TestRollbackWaitsUntilAMajorityOfClocksAgree` |
| Replicas with a working leader ignore a log of a higher epoch. Its holder asks that leader for a marker, and then discards the log. This needs no clock | `TestServingMajorityOverrulesASurvivorWithAHigherLogEpoch` |

With two clocks that disagree, neither the earlier nor the later is safe, so the price of the first rule is an operator's correction of a clock.

**Conflicting histories.** A majority's clocks are wrong alike at a rollback, another rollback knows nothing of it, and the survivor returns while the group has no leader.
Two replicas then hold one history, and the third an unrelated one. The same three disks result if the third's history is the later one, and one of the two has an old disk.
So preferring the majority would lose acknowledged writes with right clocks.

That was first taken to rule out a fix, but it rules out only an automatic choice. The state itself is evident: a majority of intact replicas has a term below the epoch of another's log, although a
majority has voted there. A replica that starts into it now waits, and its status tells the operator to stop the outdated nodes and force the recovery
(`TestOperatorChoosesBetweenConflictingLogEpochs`). The price is that the case of the old disk needs the operator too (`TestOperatorKeepsTheLaterLogEpochAfterAnOldDisk`).
Preferring the majority if the survivor's epoch lies in the future was rejected: it misses slow clocks at the second rollback, and loses writes if the clocks are slow now.

**Open.** A survivor that was only cut off or paused needs no admission, and wins the vote of a running replica without a leader (`TestRunningSurvivorLosesAnElectionAfterWrongClocks`).
That voter sees what any replica sees that has missed a forced recovery. To be safe it would have to hear from the third replica first, so every group would lose its fault tolerance
from a forced recovery until the absent replica has caught up. In one attempt, replicas without a leader ignored all of a higher epoch's messages but a leader's. That passed this test, and
blocked the forced recovery in seven others, where an answer to a pre-vote passes the new epoch on. `replica restore` orders backups by the same epochs.

**Cost.** A rollback ends every session of the shard, also if nothing was lost. Teachers must join again. Tickets hold four bytes less of a person.
Gateways probe every shard all the time.

**Tests.** `TestSurvivorOfAnEarlierRollbackFollowsTheLaterOne`, `TestEachRestoreStartsALogEpochThatIgnoresEarlierClients`, `TestOpenClientsFollowTwoRestoresOfOneBackup`,
`TestShardIgnoresABatchOfAnotherLogEpoch`, `TestDirectoryOutranksLostCoreChangesAfterARollback`.
