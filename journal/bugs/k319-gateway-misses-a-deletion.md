# K319: A gateway that had missed a deletion kept the revoked gateway

**Found by** an independent, model-run test of d7a0a7c4, an attempt at [K111](k111-revocations-and-keys.md#the-attempt-with-a-signed-list-which-was-undone) that caused it. No release had the bug.

**How it showed.** A gateway was down while another was deleted, and returned after the only gateway with the new export had died. Its `member list` said `revoked`,
but it kept its connections to the deleted gateway, and gave pages its URL as a fallback. By the code it also forwarded its queries, which was not run.

**Cause.** Only a signed list revoked a gateway, and only gateways sent lists to a gateway.

**Fix.** The attempt is undone. The roster revokes a gateway like any other node, and a query is forwarded only for an admitted gateway.

**Test.** `TestGatewayDropsAGatewayThatWasDeletedWhileItWasDown`.
