# K234: A survivor of three floor nodes does not resume after two more kinds of restart

An independent, model-run test of [K134](k134-floor-stops.md)'s fix found that no write succeeds, with a third node dead, in two cases. In 4a4d6b9f every such restart waits.

- The peer has once restarted while this node was cut off. Replicas that have caught up exchange no incarnations, so the peer can confirm none.
- The node restarts twice within half a second. The incarnation between had not caught up, and its first write erased the fact that the one before had.

## Fix

A replica that has caught up now probes each peer whose last incarnation it has not heard, twice a second. The answer counts only if the replica has observed no other incarnation since the probe,
so a delayed one cannot hide a later run. This also covers a third case: a restart that the peer knew only from its marker.

Each write now stores, for each group, its *origin*: the last incarnation in which it had caught up. An incarnation passes that on until it is admitted. The witness also lists the last 32 incarnations that
found a current store on this machine, each before its first message. Peers report their histories, and one confirms the origin if it has heard it and has since seen only listed incarnations.
Any run on another machine, or on a store that the witness rejects, is not listed, and makes the replica wait as before.

**Rejected.** Keeping the peers' histories in the witness would let both survivors restart together (K61). But two machines that had both been replaced by copies would then confirm each other, and vote with old disks.

**Cost.** Nine bytes for each group in each sync. Over 30 runs in a row that each end before their admission still make the replica wait.

**Tests.** `TestSurvivorOfThreeServesAfterAnIncarnationThatItsPeerCannotConfirm` and `TestSurvivorOfThreeServesAfterRestartsAtAnyInterval`. `TestReplicaWhoseDiskMayBeOldWaitsWhileAMinorityIsDead` now restarts the replica three times in each of eleven cases. These tests failed for each of seven planted omissions, two of them only after cases had been added.
