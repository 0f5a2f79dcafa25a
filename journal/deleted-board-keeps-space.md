# A deleted board kept its disk space

**Found by** a model-run reading of the storage, and reproduced on a Pebble store.

**Cause.** A deletion compacted only the class's files. A board is also in the class's part, which the next snapshot replaces, and Pebble compacts only in response to writes.

**Fix.** The first write of a part after its class's deletion is compacted too.

**Cost.** One more flush for each deletion. **Test.** `TestDeletionFreesTheSpaceOfAnUnarchivedBoard`.
