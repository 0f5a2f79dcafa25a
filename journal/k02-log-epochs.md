# K2: after a rollback, acknowledged events reached nobody

Found by independent, model-run tests of the operator's tools and of cores and relays. After a restore or `force-recovery`, new strokes and bans were
acknowledged and never delivered, or nothing was acknowledged.

**Cause.** A class's ID and an event's index were taken to name one event for ever. A rollback reuses indexes that clients, relays and cores still hold.

**Fix.** A restored majority, like a forced recovery, moves to a random *log epoch* in the high bits of the Raft term. Tickets, watches and proposals
name the epoch. A batch of another epoch has no effect, and a node that learns of another from a leader with a quorum drops the class and dismisses its
sessions. Students join again with empty state. The directory raises each running class's generation above any that it may have lost.

A counter would repeat when one backup is restored twice. A value drawn by `replica restore` would differ between the replicas.

**Cost.** A rollback ends every session of the shard, also if nothing was lost. Teachers must join again. Tickets hold four bytes less of a person.
Gateways probe every shard all the time. Two restores of one backup share an epoch about once in a million times.

**Tests.** `TestEachRestoreStartsALogEpochThatIgnoresEarlierClients`, `TestOpenClientsFollowTwoRestoresOfOneBackup`,
`TestShardIgnoresABatchOfAnotherLogEpoch`, `TestDirectoryOutranksLostCoreChangesAfterARollback`.
