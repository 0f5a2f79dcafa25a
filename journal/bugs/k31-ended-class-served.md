# An ended class was served, and its successor refused

**Found by** independent, model-run tests of the clients, and of a record of clients under faults.

**How it showed.** After a gateway died during `DELETE`, joins succeeded for a minute and a creation returned the ended class. Without any
fault, another gateway answered 404 or 409 for a class that had just been created again.

**Cause.** The shard commits an end before the directory, and only the check for absent teachers completed it. Writes trusted a cache that
is up to a second old.

**Fix.** The directory first marks the record. Whoever reads a marked record asks the shard, and completes the end or the deletion. A
write without `?id=` asks the shard whether the cached class has ended, so it still needs no quorum of the directory.

**Cost.** One more commit for an end, a deletion, and a write without `?id=`. After an end that never reached the shard, each gateway
reads that class's lifecycle with each of its lists, until the class ends.

**Tests.** `TestInterruptedEndIsCompletedOrNeverTakesEffect`, `TestListsCompleteAnInterruptedEndAndDeletion`,
`TestWritesReachTheRightClassOfAReusedName`.
