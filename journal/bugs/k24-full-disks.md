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

## A disk that is completely full

An independent, model-run test of the fix left 300 KiB on each disk. A deletion then freed nothing: Pebble must first flush the tombstone, and rewrite the
other classes' data in the same tables. It also filled one of three disks of 200 MiB with uploads.

A node now allocates a ballast of twice its store's size, up to a tenth of the disk and 384 MiB. A write that lacks space releases 1 MiB at a time. Half is
kept for a deletion, because running classes would otherwise use it all before an operator acts. `Excise` needs no flush, but frees only whole tables,
and every table of level 0 also holds the log.

The first test refused every table whatever else was freed, which no disk does. It now limits the size of the whole directory
(`TestDeletionFreesADiskWithoutSpaceForATable`). Both original cases pass.

The price is that much disk. No reserve is unlimited: a node that has used the first half stalls, and cannot store a deletion until the operator removes the rest.
An independent, model-run test found that a running node did not notice that removal, and had no ballast afterwards (`TestBallastReturnsAfterItsRemoval`).
It also found that a restart recreated the files, and lost their space to another program (`TestRestartDoesNotReleaseTheBallast`).

Another such test damaged the store on a disk that was 60% used. The copy in `damaged-TIME` left no space for the recovery. A write that waits for space
now deletes it, once every group of the node has a leader. Before that it could be the last copy
(`TestFullDiskDeletesADamagedStoreOnlyOnceEveryGroupHasALeader`).
