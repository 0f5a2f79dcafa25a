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

## Archival and transfer

An independent, model-run test of that fix found two delays with a board of 50,000 long strokes. Neither loses data.

**The fix made an archival delay other classes' files.** With syncs of 50 ms, another class's audit took 3.5 s, against 0.8 s before the fix and 0.25 s without an archival.
`storeChunks` holds the node's one queue of file jobs through all 41 writes. Slides, reports, snapshots and transfers of every group wait in it, on all replicas at once.
The fix's tests measured only requests that read no file.

**A transfer still stores a board in one write.** `installFirstPart` and `adoptPartialSnapshot` use the unstaged `putPart`. At 15 MB/s, the returning node's disk counted as stalled
for 3 s in all groups. A stroke in another shard waited 0.5 s for a new leader, or 4.6 s while another node was down.

**Fix.** The order that matters is that of one class's files, and of a group's parts after its files. So each job names its class, and during a write in several steps
the queue skips only the jobs that depend on it. A transfer stages a large part in the same way. Only one such write runs at a time, because its data is in memory.
On three shared CPU cores, the original cases now take 1.2 s and 0.5 s (one run each).

**A wrong guess.** The transfer's test never reached a transfer: its replica caught up from the log, of which Raft sent 16 MiB at once. That window is now 1 MiB, and the test covers both paths.

**Cost.** A group replicates 1 to 2 MiB per round trip and sync. File jobs still wait while a board is encoded, and another class's archival waits for all of it.
`adoptPartialSnapshot` keeps its single write, because its group has no leader then.

**Tests.** `TestArchivalOfALargeBoardDelaysNoFileOfAnotherClass`, `TestTransferStoresALargeBoardInSeveralWrites` and `replica/bulk_write_test.go`.

## Elections during a slow catch-up, open

An independent, model-run test of the storage saw them. With one node dead and another 17 MB behind at 10 Mbit/s, every group reaches term 7 to 9, and a stroke waits 15 s, of which the
link needs 14 s. Nothing is lost. Heartbeats of all groups wait behind entries on one connection, and a leader without answers falls silent after 200 ms.

| Attempt | Elections for 3 MB, simulated |
|---|---|
| Appends and window of 1 MiB, as now | 8 |
| Appends of 64 KiB | 5 |
| Appends and window of 64 KiB | 1 |

The last would limit slides to 0.6 MB/s at a round trip of 100 ms, and fail on a slower link. A fix needs a connection for heartbeats alone, and then a new rule for a leader
whose heartbeats arrive while its entries do not. `TestSlowCatchUpCausesNoElection` is expected to fail.
