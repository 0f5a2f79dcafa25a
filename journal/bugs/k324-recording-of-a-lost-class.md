# K324: The recording of a `lost-ID` class could not be played

**Found by** an independent, model-run test of restores with spread shards, whose directory's backup was older than the class. The recording was intact, but answered 404 "created without is_recorded", and `status` did not name it.

**Cause.** The adopted record has no schedule, so it lacks `is_recorded`. It has also lost its course, its time of creation, and whether the recording was unpublished, deleted or had erased students.

**Fix.** After a rollback of the directory, each gateway lists the adopted classes without a recording every 10 s, and asks the recorders for their segments. If there are any, `OperationAdoptRecording` marks the class as
recorded, settled and unpublished. `recording list` then names it, and every command and route works. Replays are refused until the ledger's erasures are repeated, as after any restore. `status` still names nothing, because nothing is left to repair.

**Choices.** The operation keeps the settings' revision, since an increment makes recorders remove captions that a newer backup can name. So an erasure that is derived from the earlier record unpublishes too.
A recorder captures no class without cores, because the adopted record also lacks the log epoch. The class's end has no class time, so a recording without its last event ends with a gap of one segment, and not of 57 years.

**Rejected.** Treating every adopted class as recorded would list empty recordings, and mark the replay time of unrecorded classes as incomplete.

**Cost.** One more directory operation in disk format 9. After a rollback, one read of the directory per gateway every 10 s, and one query of the recorders each hour for each unrecorded lost class. The captions must be uploaded again.
As in any restore, an erasure by 4a4d6b9f must be repeated, and so must a deletion that a recorder had not carried out.

**Tests.** `TestRecordingOfALostClassCanBePlayed` and `TestOnlyAnAdoptedClassAdoptsARecordingAndOnlyOnce`. On real processes, an older directory was restored beside newer shards, once after the class and an erasure, and once during the class.
Both recordings were listed, read, published, erased from and deleted, and the first lacked the erased student.
