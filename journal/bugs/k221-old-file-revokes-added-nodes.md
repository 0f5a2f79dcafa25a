# K221: an old cluster file revoked the nodes that were added since

**Found by** an independent, model-run test of the fix of [K111](k111-revocations-and-keys.md), which caused it.

**How it showed.** After `classroom add`, one gateway reloaded the previous cluster file for 5 s. The added nodes were revoked on every
node, and distributing the current file repaired nothing.

**Cause.** A gateway revoked each certificate that its file had listed and listed no more. A file from before an addition has the same
entries as one from which the newest nodes have been deleted.

**Fix.** `classroom add` writes `last_node_id` into the cluster file, above the list of nodes. A gateway remembers, with each certificate,
whether that field covered its node. A file whose `last_node_id` and entries are all below such a node's ID precedes it, and does not revoke
it. The same file still revokes an older node that it lacks. A node that no such field covers is revoked by any file that lacks it, so
files of earlier releases, edited by hand, revoke as before.

**Rejected on paper.** A revision that only `export` writes: a file that is copied without `export` would then never revoke. A revision that
the operator raises: a forgotten step would leave a stolen node admitted.

**Cost and limits.** Removing `last_node_id` together with the newest entries, as a revert of the addition does, revokes nothing; `status`
names the gateways with another `last_node_id`. A node that an earlier release added is still revoked by a file from before its addition,
because nothing distinguishes that file from a deletion.

**Tests.** `TestClusterFileRevokesOnlyTheNodesWhoseAdditionItFollows`, `TestAdditionRecordsTheLastNodeIDInEveryLayoutOfTheFile` and
`TestAddedNodesRegisterAndOnlyTheDeletionOfTheirEntryRevokesThem`.
