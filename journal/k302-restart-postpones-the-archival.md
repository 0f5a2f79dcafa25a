# K302: A rolling restart postponed `attendance.finalized`

**Found by** an independent, model-run test of the webhooks. With a restart of each floor node 150 s after the end, the event came after 17 min 50 s. Erasures waited as long.

**Cause.** Each replica measured the 15 minutes in its own memory.

**Fix.** Replicas tell each other the age of each end, every 10 s and in answer to a restarted peer's first query. Each keeps the largest age of its log epoch [that a majority has reached](k322-clock-step-advances-the-archival.md). No wall clock takes part.

**Still open.** If all of a shard's replicas stop together, the 15 minutes start again. No monotonic clock spans that, and an early archival would [discard late visits](k105-erasure-discards-attendance.md).
The manual had made that part of the promise, which a review undid. `TestRestartOfAllReplicasDoesNotPostponeTheArchival` is expected to fail. Storing the age would shorten the delay to about the outage, and was not tried.

**Cost.** One small message to each peer every 10 s while a shard has an ended class in memory.

**Test.** `TestRollingRestartNeitherPostponesNorAdvancesTheArchival`.
