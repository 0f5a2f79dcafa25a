# K259: A restarted floor node did not catch up while its group stayed busy

**Found by** an independent, model-run test of the operator's tools, also in 4a4d6b9f. Under steady writes, or 20 lessons on one shard, a restarted follower stayed at its old index until the load ended.
Writes had one copy fewer meanwhile, and a rolling restart could not go on. A partition did the same.

**Cause.** During the outage Raft's window of 1,024 appends fills. Raft reopens it with an empty append, which the follower rejects. The leader drops an empty append with a new commit index as a mere
announcement, and in a busy group every probe has one.

**Fix.** No empty append is dropped while an append to that follower has been unanswered for 300 ms. The cost is those messages to a follower that is slow or down.

**Test.** `TestFollowerCatchesUpAfterAnOutageWhileItsGroupStaysBusy`.
