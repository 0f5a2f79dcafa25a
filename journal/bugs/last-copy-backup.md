# `--allow-stale` refused the last copy of the data

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A floor node that had restarted without a quorum could not be backed up before `force-recovery`.

**Cause.** Every backup required a serving replica, although the store of a waiting one is as consistent.

**Fix.** With `--allow-stale`, only a replica that has lost its own data is refused.

**Cost.** None.

**Test.** `TestLastReplicaCanBeBackedUpAfterItsRestart`.
