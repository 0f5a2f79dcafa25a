# K211: backups named an erased student long after the class's deletion

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `student erase` and `class delete` of a recorded class, a backup from seven minutes later still had the student's ID.

**Cause.** An erasure writes the ID into the recording's settings, and so into the directory's log. A deletion clears the record, but only
shards took a snapshot after one. The directory kept the entry until its log reached 8 MiB.

**Fix.** Every state machine reports the index up to which its log can hold a deleted class's personal data, and its replicas then take a snapshot and
purge their files. For the directory, that is a deletion of a class whose recording has settings, or a later write of those settings.

**Cost.** Such deletions cause at most one snapshot of the directory every 30 s.

**Tests.** `TestDeletionRemovesErasedStudentsFromTheLogOfTheDirectory`, and the search of all files in
`TestErasureAndDeletionReachRecordingsThatARestoredBackupLacks`.
