# K302: A rolling restart postponed `attendance.finalized`

**Found by** an independent, model-run test of the webhooks. With a restart of each floor node 150 s after the end, the event came after 17 min 50 s. Erasures waited as long.

**Cause.** Each replica measured the 15 minutes in its own memory.

**Fix.** Replicas tell each other the age of each end, every 10 s and in answer to a restarted peer's first query. Each keeps the largest age of its log epoch [that a majority has reached](k322-clock-step-advances-the-archival.md). No wall clock takes part.

**A restart of all replicas** still started the 15 minutes again. The manual had made that part of the promise, which a review undid. Each replica now stores its ages with their log epoch at every check, and resumes them at its start.
A restored or emptied replica does not. The majority's rule applies as before.

The time for which a majority was down does not count. No monotonic clock spans it, and no late report could arrive in it, so counting it would [discard late visits](k105-erasure-discards-attendance.md).
For the same reason, at least a minute remains after a restart.

**Cost.** One small message to each peer and one small write every 10 s while a shard has an ended class in memory, and one more key in disk format 9. A restart of a majority delays the archival by its outage and up to 10 s, or up to a minute near the end.

**Tests.** `TestRollingRestartNeitherPostponesNorAdvancesTheArchival` and `TestRestartOfAllReplicasDoesNotPostponeTheArchival`.
The second one's long outage is an expected failure of K270, which lists that delay. It keeps its upper bound.
