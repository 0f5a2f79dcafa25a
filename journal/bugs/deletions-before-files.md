# A replica with a full disk never took the deletions

**Found by** an independent, model-run test of the operator's tools. One node's disk filled, the others took more slides, and the operator deleted old classes and removed
that node's `ballast/`. It stalled again, without a reserve.

**Cause.** A transfer went in order of class ID, so the missed slides took the freed space before the deletions arrived.

**Fix.** A replica that has data first fetches the parts of deleted classes. Parts are independent, so their order is free. The original case now serves within 10 s.

**Cost.** One more round trip in a transfer, and deleted classes' small parts travel twice. A catch-up from the log keeps the log's order, and shards catch up independently of each other.

**Test.** `TestTransferTakesDeletionsBeforeFiles`.

## Deletions during the transfer

**Found by** an independent, model-run test of that fix. The transfer itself filled the disk, and the operator deleted classes afterwards. The node kept them all.

**Cause.** A transfer looked for deletions only at its start.

**Fix.** Each response names the index of the sender's last deletion. A later one than the transfer has covered suspends it for another pass over the deleted classes.
A deletion frees its space only after a compaction, which needs space itself. So while one is pending and less than a full ballast is free, no transfer of the node requests anything else.
The original case serves 7 s after the removal of `ballast/`.

**Cost.** Key 6 in a transfer's response. Each pass repeats the small parts of all classes deleted since the replica's snapshot. On an almost full disk, transfers wait for as long as that compaction fails.

**Tests.** `TestTransferTakesDeletionsThatFollowItsStart`, `TestTransferLeavesScarceSpaceToADeletion`, `TestOnlyAPendingDeletionNeedsSpace`.

## A restart during the first transfer

An independent, model-run test of these fixes restarted a replaced replica whose first transfer had filled its disk. It stayed full in 3 of 6 runs.
`handleOffer` skipped the deletions for a replica that had applied nothing, although it can have files. Every transfer now starts with them.
The original case passes five runs of five. An earlier check, six runs in parallel, had timed out without a verdict.

**Cost.** An empty replica gets the small parts of all deleted classes twice.

**Test.** `TestRestartedFirstTransferTakesDeletionsBeforeFiles`.
