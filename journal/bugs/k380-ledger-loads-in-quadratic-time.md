# K380: A gateway loaded its erasure ledger in quadratic time

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** With 1,000 deleted classes and 120 erased students, the ledger had 9,600 files. After a restart, nearly every request about a class hung for 26 s or got 503, while `/v1/health` said 200.

**Cause.** The entries for deleted classes all have one key. Indexing an entry cloned and searched all entries of its key, and every lookup of a class waits for the first load.

**Fix.** `ledgerIndex` finds an entry by its file name, appends in place, and copies only before it replaces an entry that a reader may hold. The files are unchanged.

**Not changed.** The ledger is never pruned, and has a file per student, shard and page of 100 deleted classes. The first request still waits for one read of all files.

**Tests.** `TestLedgerLoadsInLinearTime`. `TestLedgerWriteModifiesNoListedEntries` guards what the copies were for.
