# K129: The end of an evening exhausted a gateway

**Found by** an independent, model-run test at the sizes that the brief and the limits allow.

| How it showed | Cause | Fix |
|---|---|---|
| Slow downloads of 40 classes' notes took 6 GiB | The cache evicted files that were still being sent, and each miss rendered another copy | A reply keeps its share of the cache until it is written, and a result that does not fit gets 429, which the browser library repeats. PDFs are nameless files on disk |
| A board of 45,000 strokes never loaded at 40 Mbit/s | Every call to floor control expired after 5 s, and the next asked for another copy | A board or a list of questions may take two minutes, once a small read has shown a quorum. Its repetitions back off |
| One student's 6,000 lists made other classes' requests fail | Each was an operation of the directory, of which all classes share 4,096 | Students share such a read, and each may have eight of their own in progress |

**Options.** Counting replies in memory alone would have refused a third of the classes for as long as the others had downloads. A long timeout without the small read would have kept requests waiting for minutes without a quorum.

**Cost.** One more log entry for each read of a board, and up to 4 GiB of a gateway's disk.

**Not measured:** the scores of 400,000 students exceed the cache, so a ranking can read a report again. That costs time, and no unbounded memory.

**Tests.** `internal/gateway/read_cache_test.go`, `TestLargeFileMayTakeLongOnlyAfterAQuorumHasAnswered` and `web/test/authorization.test.ts`.
