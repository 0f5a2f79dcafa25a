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

**Fix.** Each second a node also asks one of the other gateways, in turn, and lists the gateways that it admits. If one of those is revoked, the answer is the whole roster,
which a node takes whatever its revision (`TestStolenGatewayCannotWithholdItsRevocationFromARelay`).

**Cost.** One more small request a second, and a mesh connection from each node to every gateway. Each node loads the whole roster once when a gateway is revoked.

**Still open.** A stolen gateway can send a roster that revokes the others first (`TestStolenGatewayCannotRevokeTheOthersAtANode`, an expected failure). Any gateway may revoke any other, so a node
that hears "A is revoked" from B, and the reverse from A, cannot tell which is stolen. Signatures of the floor nodes would not help, because the thief can commit its revocation there too.
Only the operator can decide, so a fix needs revocations that `ca.key` has signed, and thus another procedure than deleting an entry.

## The attempt with a signed list, which was undone

**What it did.** In d7a0a7c4, `classroom export` signed the gateways of the cluster file, with their addresses, with `ca.key`. Nodes took their gateways from these lists, and
the roster had no say. The list with the latest issue time gave the addresses, and a list that followed a gateway's addition and lacked it deleted it for good.
The expected failure passed, also against an omitted or a redirected record.

**Why it was undone.** It caused [K318](k318-rollback-of-gateway-addresses.md), [K319](k319-gateway-misses-a-deletion.md), [K320](k320-own-address-for-a-gateway.md) and
[K321](k321-new-gateway-with-a-used-id.md). K318 and K321 needed only an operator's ordinary procedure, and this bug needs a stolen gateway. No release had the list.

**Rejected on paper: a signed list that only names deletions.**

- After a rollback the oldest export is the right one, so no order of signed lists can choose an address or a role. The roster must, and a thief can then still omit or redirect
  the honest gateways at an enrolled node. Only nodes with those gateways in their own file would gain.
- `export` does not know which entries a file has lost, and `add` overwrites the certificate of a deleted node whose name it reuses. It would need a record of all certificates,
  which a restored cluster directory lacks in part.
- A gateway that is deleted in a machine's own copy of the file, without an export, would stay admitted at the nodes that have not reloaded.

**Left to try.** Signed deletions that reach a node outside its view of the roster, such as from every address at which it has ever known a gateway.
`cmd/classroom/gateway_procedures_test.go` has the procedures that any fix must keep.
