# K353: After a restore, a deleted recording was final, empty and without a gap

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** A class was deleted, or expired, after a backup. After the restore its manifest had status 200, `is_final`, no duration and no gap.

**Cause.** A restore rolls back the directory's record but not the recorders. Nothing compared the record's `recording.ready`, which needs content, with an empty timeline.

**Fix.** Such a manifest gets 404 with the reason, which the player treats as a deletion, or 503 while a recorder fails.

**Rejected.** Marking the record as deleted: a gateway cannot tell a deletion from lost disks, and recorders would then remove the objects that an operator copies back.

**Still open** (`TestRecordingThatNoRecorderHasIsNotListedAsPublished`)**.** A list would need a query to the recorders for each class, which was not tried. `recording list` and a course's page show the stored setting, `published`, until the class is deleted again, and `status` does not name it. A recording that was not ready at the backup is captured again, with gaps.

**Cost.** One more query to the recorders for each such request.

**Test.** `TestManifestOfAReadyRecordingIsNeverEmpty`.

**Closed** by [one history for each class ID, and tombstones](../decisions/one-history.md).
