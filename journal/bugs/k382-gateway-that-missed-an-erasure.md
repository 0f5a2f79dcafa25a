# K382: After a restore, a gateway that missed an erasure serves the student

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** A gateway was down during `student erase`, and returned with the restore of a backup that had the class in memory. For 60 s its attendance, questions and ranking had the student. If the only gateway with the erasure died in that minute, this lasted until its return.

**Cause.** The ledger is only pushed, and was first pushed a minute after the start. A gateway cannot know that its own lacks an entry.

**Narrowed.** A gateway pushes its ledger at its start, and asks one that has not answered again every second. A batch of entries is answered without a digest, which took a listing of the whole ledger. The command's last line names the limit.

**Still open** (`TestGatewayThatMissedAnErasureServesNoErasedStudent`)**.** A gateway serves before the push arrives. That takes a minute if the sender has not noticed the outage, as after the loss of a disk, and lasts as long as every gateway with the entry is down. Neither the reply nor `status` names a gateway that lacks an entry.

**The copy is not bounded by seconds,** as the known issue first said. A second independent, model-run test had 130 earlier erasures over 1,000 deleted classes, and a round-trip time of 80 ms between the gateways. A gateway that lacked 180 of 5,380 entries served erased students for 18 and 20 s in two runs, for 2 s without the delay, and never without the earlier erasures. On any difference of digests, `synchronizeLedgers` sends the whole ledger in the order of the file names, 16 entries per round trip, and the ledger is never pruned. No fix was attempted.

**Leads.**
- By the code, that time is linear, so 1,000 erased students would take minutes. This was not run.
- A gateway that cannot store its copies only logs a warning: `student erase` and `status` exit with 0. It has the entries in memory alone ([K389](k389-full-disk-stops-the-ledger-copy.md)), so by the code it lacks them after a restart, until the next comparison.
- A paused gateway delays each request of an erasure by the query's timeout of 2 s: `student erase` took 24 s over 1,000 deleted classes, before and after K389's fix.

**Considered, not built.** Refusing reports after a rollback until every other gateway has answered lets one dead gateway stop them all. Keeping an erasure pending until every gateway has it does the same to erasures, and misses a new disk. Majorities for both would need a rule for two gateways and for added ones.

**Cost.** One small query every 1 to 2 s to a gateway that is down, if the ledger has entries.

**Tests.** `TestReturningGatewayGetsMissedErasuresWithinASecond`, `TestStartingGatewayCopiesItsLedgerAtOnce`.

**Closed** by [one history for each class ID, and tombstones](../decisions/one-history.md).
