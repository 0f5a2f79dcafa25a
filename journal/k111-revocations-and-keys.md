# K111: revocations did not reach every node, and keys could move backward

**Found by** an independent, model-run test of the operator's tools (the first four cases), and by a review of the design (the last two). The review's cases were
reproduced on real processes before the fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A deleted relay kept the media, and a deleted gateway created a class | A node that had not reloaded trusted its own file over the directory. A deletion was only an expiry, which any outdated gateway undid | A gateway revokes every certificate that its file has listed and lists no more. The roster keeps those fingerprints for good, and every node drops them | `TestDeletedNodeIsRevokedEverywhereAndAnOutdatedGatewayCannotReadmitIt` |
| An enrolled relay returned to the old ticket key | Keys had no order before the step `retire` | Each step raises a generation in `ticket.key`. A node takes only a higher one, and a reload refuses a lower one. The roster has the highest, so an outdated gateway gives no key, and its nodes ask the others | `TestEnrolledNodeFollowsOnlyTheNewestTicketKeys` |
| `install.sh` kept a leaked key, which a floor node then preferred | It only added files | It removes what the export lacks, and `status` compares the proof key with the cluster directory | `TestInstallerRemovesTheSecretsThatTheExportLacks` |
| A restore readmitted a revoked relay without a report | Only the restored roster was checked for tokens | A merge that adds a token or an enrolled member sets the report too, from disk format 9 on | `TestRestoreRecoversEnrolmentsAndRevocationsFromAGateway` |
| A gateway that was cut off gave a revoked core the replacement key | It answered from its cached roster | It sends only keys that it had before its last read of the directory began, and only within 3 s of that read | `TestCutOffGatewayGivesARevokedCoreNoKey` |
| A recorder's or a core's certificate created a join token for cores | The mesh restricted only relays | One table lists each role's ports and messages, and all else is dropped. A recorder can no longer pass for a core in a ticket either | `TestEachRoleSendsOnlyItsOwnMessagesOnTheMesh`, `TestOnlyAGatewaysCertificateCreatesAJoinToken` |

## Rejected on paper

- **Dropping every expired fixed node.** A gateway whose file precedes an `add` lets the new node expire. Floor nodes would then refuse a new gateway, which could never register again.
  So only a gateway that has listed a certificate revokes it. If every gateway has lost its cache, the node only expires, and `status` names the nodes that still admit it.
- **A revoked record in place of a list of fingerprints.** Records are purged after 30 days, and `replica replace` keeps the ID.
- **Revoking from any file.** An old file that is installed again after `replica replace` would revoke the replacement too. A file with a revoked entry therefore revokes nothing.
- **A plain counter as the generation.** After a restore of the cluster directory, enrolled nodes would ignore the next rotations. It follows the wall clock instead.

The first table refused too much: a recorder's directory client had also completed other gateways' pending ends and deletions. It is now read-only.
A later review suspected that the table also drops a recorder's probes to relays. By the code it sends none: a relay worker probes only after a viewer has listed candidates or another relay
has probed it, and a capture lists none.

## Cost and limits

- A deleted entry cannot be added back. `classroom add` issues a new node. Each deletion adds 32 bytes to every update of the roster.
- Enrolled nodes get new keys up to about 2 s later, and none without a quorum.
- Gateways and cores hold the whole ticket key, so the table does not contain a stolen one.
- A fixed node that *starts* with an older `ticket.key` uses it, and `status` names it.

## A gateway withheld its own revocation

**Cause.** A node asked one gateway for as long as that answered. A forged revision also made it ignore every honest update.

**Fix.** Each second a node also asks one of the other gateways, in turn. Once it learns that a gateway is deleted, it replaces its roster with that of a gateway
that has just read the directory, whatever the revision (`TestStolenGatewayCannotWithholdItsRevocationFromARelay`).

**Cost.** One more small request a second, and a mesh connection from each node to every gateway. Each node loads the whole roster once when a gateway is revoked.

## A gateway revoked the other gateways

**Found by** a review of the previous fix. A stolen gateway sent a node a roster that revoked the others, so the node never heard of the thief's own revocation.
For an enrolled node it was enough to omit their records, or to change their addresses.

**Cause.** Any gateway may write the roster. A node that hears "A is revoked" from B, and the reverse from A, cannot tell which is stolen. Signatures of the floor nodes
would not help, because the thief can commit its revocation there too. Only the operator can decide.

**Fix.** `classroom export` signs the gateways of the cluster file, with their addresses, with `ca.key`. A gateway that runs in the cluster directory signs them itself.
Gateways pass these lists to each other and to every node, outside the directory. A node's gateways are those of the lists and of its own file, and the roster has no say.
A list that follows a gateway's addition and lacks it deletes it for good, by [the rule of `last_node_id`](k221-old-file-revokes-added-nodes.md). A node keeps each list
that no newer one supersedes, so a later export of an old file readmits nobody. The enrolment's reply has the lists in place of its unsigned gateways.

**Tests.** `TestStolenGatewayCannotRevokeTheOthersAtANode`, `TestOnlyTheAuthorityChangesTheGatewaysOfANode`, `TestGatewayListsGiveTheSameGatewaysInAnyOrderOfArrival` and
`TestGatewayReportsADeletionThatNoExportHasSigned`. The thief in the test with real processes now revokes the honest gateway too.

**Rejected on paper.** A signature on each revocation in the roster leaves the omitted and the redirected record, and `export` does not know which entries a file has lost.
If only the newest list counted, an export of an old file would readmit the thief.

**Cost and limits.** An export for a gateway needs `ca.key`. A cluster file that is copied to a gateway without an export changes no other node's gateways, and `status` reports that.
Each gateway sends each other one its lists every second, and a node's requests have 9 bytes for each list in place of 34 for each gateway.
Until its deletion, a stolen gateway keeps its other rights in the directory: it can revoke the other roles' nodes, enrol nodes, delete classes, and make `member list` show a working gateway as revoked.
