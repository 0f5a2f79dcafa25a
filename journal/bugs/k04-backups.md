# K4: a backup that verified restored classes that answered nothing

Found by independent, model-run tests of the operator's tools, as were the relatives below.

**Cause.** A backup during a snapshot transfer held parts that were ahead of its log. They ignored every new entry up to their index.

**Fix.** A replica that wins the first election of an epoch with such parts makes them a committed snapshot, and campaigns again. That mends existing
backups, and a forced recovery during a transfer. A new backup first waits for Raft's read index, so it has every acknowledged write.

| Relative | Fix |
|---|---|
| A restore hung on a full disk, and ignored SIGTERM (K49) | It fails, and removes what it wrote |
| A backup had no timeout after its first byte | It fails when the node stalls |
| Of several backups, the first was used, although it might be the oldest | Each group comes from the most recent log |
| Shards that the cluster file lacked were dropped without a word | The restore is refused |
| `replica replace` kept a debug port that the new machine used (K49) | It takes the next free one |

**Cost.** A backup without a quorum needs `--allow-stale`. Several backups are read twice.

**Tests.** `TestRollbackToAPartialSnapshotServesEveryClass`, `TestBarrierWaitsForEveryAcknowledgedWrite`, `TestRestoreTakesTheMostRecentBackup`,
`TestRestoreRefusesAShardThatTheClusterLacks`, `TestReplacedReplicaGetsAFreeDebugPort`, `TestFaultRestoreFailsOnAFullDisk`,
`TestBackupFailsWhenTheNodeStalls`.
