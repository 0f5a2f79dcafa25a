# Full disks despite the reserve

**Found by** independent, model-run tests of floor control, of the operator's tools and of the assumptions about Pebble.

| Symptom | Cause | Fix |
|---|---|---|
| With one disk full, uploads filled a second, and the quorum was lost | A stalled replica sends no capacity report, and no report meant free space | Once a replica is known to be full, a follower that does not answer the leader counts as full too |
| Compactions filled disks of 512 MiB and 1 GiB for good | A compaction waited for space while it held its own output | It gets ENOSPC, so Pebble deletes the output, and the next starts after 3 s. Below 4 GiB, level 0 and the base level shrink with the disk |
| Deleting every class freed nothing | The range tombstones stayed in the memtable of a cluster that refused large writes | A goroutine flushes and compacts the ranges of deleted files |
| A failed measurement counted as free space | The error was ignored | It counts as full |

**Rejected.** Reports from every replica at all times: a new leader has none, and would answer 507 with empty disks; Raft's responses already
say who is alive. A minimum reserve of 512 MiB: it would make small disks useless. `Excise`: it is not ordered with the batch, and a reset
group writes into the range that it has just deleted.

Pebble prefers its own compactions to manual ones, so one that never fits would starve the deletion. While one waits for its next attempt,
the concurrency limit is therefore lifted, which lets Pebble drop whole tables.

**Cost.** With one replica down, one more with little space refuses uploads. A deletion causes a compaction. Small disks compact more often.

**Tests.** `TestSilentReplicaDoesNotCountAsFreeSpace`, `TestFullDiskGetsSpaceBackFromACompactionAndADeletion`.

**Open.** An independent, model-run test of the fix left 300 KiB on each disk. The deletion then freed nothing, probably because its flush needs space
first. It also filled one of three disks of 200 MiB with uploads. No fix was tried (`TestDeletionFreesADiskWithoutSpaceForATable`).
