# K290 and K291: A restore undid an erasure in a lost or a deleted class

**Found by** an independent, model-run test of the operator's tools, on real processes.

**K290.** The directory's backup was older than a class, and the shard's newer, so the class became `lost-ID`. The repetition looked it up by its old name, and failed every 10 s. The student stayed.
It now finds the class by its ID if the name has changed, in either direction. An entry for a recording whose class the directory lacks is no longer stored as done, because the class can still be adopted.

**K291.** A class was deleted, a student was erased, and a restore brought the class back with the student. The gateway had written entries only where it found data.
An erasure now also lists the IDs of the deleted classes, beside a hash of the student's ID alone. After a restore, a gateway searches those that are back, and writes an ordinary entry for each that has the student.

**Erasures by 4a4d6b9f** have no entry either, and their repetition after the upgrade found nothing to write one for. The list therefore also has each archived class with an audit record of an erasure, and a plain ID in a
recording's settings gets an entry too (`TestErasureByAnEarlierReleaseOutlastsARestoreOnceItIsRepeated`). That costs one more read for each class. An erasure that nobody repeats is still undone by a restore of an older backup.
That breaks no promise: 4a4d6b9f said that an erasure must be repeated after a restore, and the upgrade steps say to repeat it once.

**Rejected.** An entry for each deleted class would be tens of thousands of synced files for each erasure. A time instead of the list cannot tell whether a class that the backup has running had been deleted or was still to come.

**Cost,** computed. Each erasure stores 5 bytes for each deleted class on every gateway, in one file for each shard and 100 classes. It does so also if no class has the student.

**Tests.** `TestErasureIsRepeatedInAClassThatARestoreRenamesOrBringsBack` fails without each of the search by ID, the list of deleted classes, its repetition, and the omission from replies.
No test failed when the entry of a class that the directory lacks was stored as done. `TestErasureOfAVoiceIsRepeatedInAClassThatTheDirectoryAdoptsLater` now does.
