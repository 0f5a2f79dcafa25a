# Replicas that were catching up lost writes, or never finished

Found by independent, model-run tests of the core and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| In a cluster with a past `force-recovery`, one emptied disk and the leader's death lost an acknowledged ban | The replica took its own unfinished transfer for diverged state, and its reset forgot the position that it had to reach before voting | A reset keeps that position |
| After `force-recovery`, a transfer of over 3 s restarted for ever | The same reset, at each probe of the leader | A transfer that began from the empty state in this epoch cannot have diverged |
| An empty majority served without an operator, and dropped writes | An empty store was recognized by its initial term, which admission raised before any data arrived | Admission stores a loss flag until the replica has caught up. A marker that no log reaches proves a loss too |

The test of the second row at first passed without its fix. Tracing that showed a fourth bug, in the simulated cluster only: Raft answers a deposed leader
with index 0, which counted as an acknowledgement in the new epoch and ended the check for divergence. It no longer counts.

**Cost.** In more cases a group waits for an operator.

**Tests.** `TestAnswerToADeposedLeaderDoesNotEndTheCheckForDivergence`,
`TestReplicaFromBeforeAForcedRecoveryWaitsForWhatItAcknowledgedSince`, `TestSlowTransferFinishesAfterAForcedRecovery`,
`TestEmptyReplicaCountsAsLostUntilItHasCaughtUp`, `TestDamagedStoreShowsThatEmptyPeersAreNotNew`.
