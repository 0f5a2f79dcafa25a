# A replica with a full disk never took the deletions

**Found by** an independent, model-run test of the operator's tools. One node's disk filled, the others took more slides, and the operator deleted old classes and removed
that node's `ballast/`. It stalled again, without a reserve.

**Cause.** A transfer went in order of class ID, so the missed slides took the freed space before the deletions arrived.

**Fix.** A replica that has data first fetches the parts of deleted classes. Parts are independent, so their order is free. The original case now serves within 10 s.

**Cost.** One more round trip in a transfer, and deleted classes' small parts travel twice. A catch-up from the log keeps the log's order, and shards catch up independently of each other.

**Test.** `TestTransferTakesDeletionsBeforeFiles`.
