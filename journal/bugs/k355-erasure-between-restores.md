# K355: An erasure between two restores missed the classes of the second backup

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** An older backup was restored, a student was erased, and a newer backup was restored. The classes that only the newer one had served the student's name, attendance and questions.

**Cause.** The ledger had entries only for the classes in which the erasure found the student, or which the directory listed as deleted.

**Fix.** An erasure adds an entry for each shard that has had a rollback, with the request's course. All that a rollback has dropped is from an earlier log epoch, so its cutoff is the end of the previous one. After a restore, the gateway
searches the classes that were created before the erasure, and adds the usual entry for each that has the student. It skips a class that has ended in the erasure's epoch or later, whatever the clocks say. In a class that has not ended, only the cutoff
decides, as in [K281](k281-repetition-erases-later-data.md), because a row can lack a later visit.

**Rejected.** A range of unknown class IDs misses a lesson of the timetable that the older backup has as a future one.

**Still open** (`TestErasureBetweenRestoresReachesALostClass`)**.** To spare later data, the entry skips a `lost-ID` class, which has no dates, and a class that the second restore makes run again if it ends before any gateway has searched it. In a class that runs again, it leaves the recording.
The erasure has then named that recording as pending, and failed. Another `student erase` reaches them all.

**Cost.** One file for each shard and erased student, once the cluster has had a rollback. After each later rollback, every gateway reads the files of the earlier classes once.

**Test.** `TestErasureBetweenRestoresReachesOnlyEarlierDataOfTheSecondBackup`.

**Closed** by [one history for each class ID, and tombstones](../decisions/one-history.md).
