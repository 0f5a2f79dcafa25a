# K383: A restore publishes a deleted recording again

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** A backup was taken just after a class's end, its recording or the class was deleted, and the backup was restored within minutes. A student got a playable replay with the teacher's audio and students' names and questions. With a backup from after the archival, or once the cores no longer had the audio, the replay got 404.

**Cause** (inferred)**.** The restore undoes the deletion in the directory, and nothing else records it. The recorders capture the class again from floor control's events and the cores' backlog, which a deletion does not reach. The 404 of [K353](k353-restored-record-of-a-deleted-recording.md) needs an empty timeline.

**Not fixed, and no change was tried.** [K264](k264-removals-not-repeated.md) rejected repeating deletions, because a restore is the only way to undo a mistaken one. A ledger entry that only unpublishes the recording would keep that way open. It needs a new kind of entry, and a rule for a later publication and for a lesson that is taught again. Both commands already say to repeat them after a restore.

**Test.** `TestDeletedRecordingIsRefusedAlthoughARestoreRecordsItAgain` is expected to fail. It models the second capture, so a fix in the cores or recorders needs another test.

**Closed** by [one history for each class ID, and tombstones](../decisions/one-history.md).
