# A deleted board kept its disk space

**Found by** a model-run reading of the storage, and reproduced on a Pebble store.

**Cause.** A deletion compacted only the class's files. A board is also in the class's part, which the next snapshot replaces, and Pebble compacts only in response to writes.

**Fix.** The first write of a part after its class's deletion is compacted too.

**Cost.** One more flush for each deletion. **Test.** `TestDeletionFreesTheSpaceOfAnUnarchivedBoard`.

## A restart after the deletion

**Found by** an independent, model-run test of that fix. A node that restarted 0.5 s after a deletion kept the class's 25 MB.

**Cause.** Pending compactions were only in memory.

**Fix.** A start queues the files and the part of each deleted class, if Pebble still holds a tombstone and data in that range. The size estimate alone is not enough: it counts a block
of each table that spans the range, so any start on a full disk could spend the ballast's reserved half.

**Cost.** Two size estimates for each deleted class, in the background at each start. **Test.** `TestStartFreesTheSpaceOfAnEarlierDeletion`.
