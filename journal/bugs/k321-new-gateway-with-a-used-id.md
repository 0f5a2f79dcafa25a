# K321: A new gateway with a used node ID was revoked for good

**Found by** an independent, model-run test of d7a0a7c4, an attempt at [K111](k111-revocations-and-keys.md#the-attempt-with-a-signed-list-which-was-undone) that caused it. No release had the bug.

**How it showed.** A relay whose role was changed to `gateway` never became ready, and `status` called its certificate revoked. The same happened to a gateway that was added
in a cluster directory that had been restored from before another addition.

**Cause.** Each earlier signed list covered the node's ID by `last_node_id` and lacked the gateway, which counted as a deletion.

**Fix.** The attempt is undone. A gateway revokes only a certificate that its own file has listed, in any role, and lists no more.

**Test.** `TestNewGatewayMayHaveAUsedNodeID`, with both procedures.
