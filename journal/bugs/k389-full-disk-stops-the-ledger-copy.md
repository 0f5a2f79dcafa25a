# K389: After a restore, a gateway with a full disk served an erased student

**Found by** an independent, model-run test of the erasure fixes, on real processes.

**How it showed.** The file system of one gateway's `NODE.erasures` was full. Four students were erased (20 entries) while all gateways ran, and a backup was restored. Three minutes later, that gateway's attendance, questions and ranking still had one of them.

**Cause.** A gateway adds a copied entry to its in-memory index even if the write fails. But the sender stopped at the first batch of 16 that was not stored, and each round began at the first file again, so later batches never arrived. A gateway that could not list its ledger got no batch of a round.

**Fix.** A copy stops only when the other gateway does not answer. The acknowledgment of a batch had no other use, and is removed.

**Cost.** While its disk is full, a gateway gets the whole ledger from each other gateway every minute, and logs a warning for each batch that it cannot store. An erasure's reply waits for all its batches, as it does with a healthy gateway. After a restart, that gateway lacks the entries again ([K382](k382-gateway-that-missed-an-erasure.md)).

**Tests.** `TestGatewayThatCannotStoreItsLedgerIndexesEveryCopiedEntry` fails without the fix. `TestUnresponsiveGatewayDelaysAnErasureByOneQueryTimeout` checks that a copy still stops. The finder's script fails before the fix and passes after it.
