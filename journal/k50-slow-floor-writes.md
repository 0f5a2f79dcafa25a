# K50: slow writes of floor control

## A slow disk

An independent, model-run test gave the preferred leader syncs of 900 ms. It led seven times in a minute, and hands took up to 611 ms.

**Cause.** A follower counted as healthy in each check in which there was nothing to store.

**Fix.** After three late checks, only an entry that it stores in time makes it healthy again.

**Cost.** An idle group stays with its other leader until the next write.

**Test.** `TestSlowReplicaLeadsAgainOnlyAfterATimelyWrite`.

## Full boards

The project's own run of 40 full classes had writes of over a second. A run with 8 classes had none. A later run drew 40 full boards, without slides,
in 1,231 s, while a student of another class raised a hand 4,631 times. That took a median of 39 ms, 530 ms at the 99th percentile and at most 2.2 s, and each
floor node had 13 to 16 writes of over a second. All processes shared three CPU cores and the disk with other tests, so these figures overstate it.

One cause is certain. A snapshot stored a class in one atomic write, which is 44 MB for a full board, and so did an archival. The log of every group waited behind it, on all
replicas at about the same time. `TestSnapshotOfAFullBoardDelaysNoOtherClass` shows that on simulated disks of 40 MiB/s.

**Fix.** A snapshot stores a large part's segments 1 MiB at a time under a random generation, which readers ignore until a last, small write names it
and deletes the others. The part's index cannot be the generation, because an unchanged part can be written twice. Any other write of a part
makes this start again. An archival stores its chunks 1 MiB at a time, before the part that refers to them.

In one run on six CPU cores, 40 full boards took 820 s. 7,539 entries of the directory meanwhile took a median of 5 ms, 43 ms at the 99th percentile and at most
234 ms. The earlier run had half the cores and measured hands, so the two do not isolate the fix. All floor nodes were then killed, and opened their stores.

**Cost.** Two more kinds of key in format 5, and about 44 syncs for a full board. A replica that catches up still stores a received part in one write.

**Tests.** `TestSnapshotOfAFullBoardDelaysNoOtherClass`, `TestStagedPartReplacesItsPredecessorOnlyInTheLastWrite`, `TestLargeBoardSurvivesRestartsBetweenItsWrites`,
`TestStagedWriteStartsAgainAfterAnotherWriteOfItsPart`.

## Archival and transfer, open

An independent, model-run test of that fix found two delays with a board of 50,000 long strokes. Neither loses data. No fix was tried, because a further change of the storage
could not have been tested independently.

**The fix made an archival delay other classes' files.** With syncs of 50 ms, another class's audit took 3.5 s, against 0.8 s before the fix and 0.25 s without an archival.
`storeChunks` holds the node's one queue of file jobs through all 41 writes. Slides, reports, snapshots and transfers of every group wait in it, on all replicas at once.
The fix's tests measured only requests that read no file. `TestArchivalOfALargeBoardDelaysNoFileOfAnotherClass` is expected to fail. Its assertion holds with the earlier single write.

**A transfer still stores a board in one write.** `installFirstPart` and `adoptPartialSnapshot` use the unstaged `putPart`. At 15 MB/s, the returning node's disk counted as stalled
for 3 s in all groups. A stroke in another shard waited 0.5 s for a new leader, or 4.6 s while another node was down. `TestTransferStoresALargeBoardInSeveralWrites` bounds the size of
a write, and is expected to fail.
