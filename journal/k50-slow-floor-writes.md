# K50: slow writes of floor control

## A slow disk

An independent, model-run test gave the preferred leader syncs of 900 ms. It led seven times in a minute, and hands took up to 611 ms.

**Cause.** A follower counted as healthy in each check in which there was nothing to store.

**Fix.** After three late checks, only an entry that it stores in time makes it healthy again.

**Cost.** An idle group stays with its other leader until the next write.

**Test.** `TestSlowReplicaLeadsAgainOnlyAfterATimelyWrite`.

## Full boards, open

The project's own run of 40 full classes had writes of over a second. A run with 8 classes had none. A later run drew 40 full boards, without slides,
in 1,231 s, while a student of another class raised a hand 4,631 times. That took a median of 39 ms, 530 ms at the 99th percentile and at most 2.2 s, and each
floor node had 13 to 16 writes of over a second. All processes shared three CPU cores and the disk with other tests, so these figures overstate it.

One cause is certain. A snapshot stores a class in one atomic write, which is 44 MB for a full board. The log of every group waits behind it, on all
replicas at about the same time. `TestSnapshotOfAFullBoardDelaysNoOtherClass` shows that on simulated disks of 40 MiB/s, and is expected to fail.

No fix was tried. One needs either a second set of keys for a part, which changes the format, or an ingested table, which the count of writes would not cover.
