# A transfer over a slow link never finished, and no group kept a leader

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One floor node was dead, and another had to fetch 19 MB at 10 Mbit/s. No stroke was acknowledged in 120 s, and every group had
about 55 elections.

**Cause.** A response of 1 MiB shared the connection of all heartbeats, and blocked it for 0.8 s. Each new term then started the transfer again.

**Fix.** Responses take the mesh's connection for large messages, where repetitions that wait expire. A transfer continues if the same leader is
re-elected in the same log epoch. The original case then took 50 s and 61 MB. A request also keeps the timeout that sufficed for the last,
which made that 43 s and 53 MB (one run each). The rest of the excess was not traced.

**Cost.** None. Log entries must stay in order, so they can still delay heartbeats. [Their repetitions](repeated-probes.md) had another cause.

**Tests.** `TestTransferDoesNotShareTheConnectionOfHeartbeats`, `TestTransferOutlastsElections`, `TestSlowTransferRepeatsFewRequests`.
