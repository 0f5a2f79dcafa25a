# K257: An older cluster file made nodes refuse those that were added since

**Found by** an independent, model-run test of the operator's tools. After a file from before an addition had been reloaded everywhere, and the current one only on the gateways,
`status` and `selftest` passed. But every floor node, core, relay and recorder refused the added nodes.

**Cause.** [K221's fix](k221-old-file-revokes-added-nodes.md) taught only the revocation that a file can precede an addition. The admission and the list of revoked cores still took every lost entry for a deletion.

**Fix.** All three use `last_node_id`. A file deletes no member whose addition it precedes. It has no cost.

**Test.** `TestFileFromBeforeAnAdditionExcludesTheAddedNodeNowhere`.
