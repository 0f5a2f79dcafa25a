# K112: an erasure or a deletion succeeded, but the data stayed or returned

**Found by** independent, model-run tests of the recorders, the operator's tools, floor control, the HTTP API, outside services and the pages,
and by a review of the design (D3 to D6).

**Cause.** The gateway inferred from floor control's files and flags where a student's data was, and reported success once it had committed
its decision. A restore rolls back those files but not the recorders, a relay can report later, and no store ever confirmed anything.

**Rule now.** An erasure searches every store of every class. A class is pending, with a reason, until each store has confirmed it and accepts no more.

| Evidence | Symptom | Fix |
|---|---|---|
| V7, O2 | After a restore, the voice, name and question stayed in the recording | Each recorder searches the stored events, views and voices of every class |
| O9 | After a restore had unset `is_recorded`, a deletion left the recording | Recorders apply the record of every ended class |
| F12, R5 | A relay's late report added the erased student | Every class that is not archived is pending |
| C14 | A view of a canceled lesson stayed | Such a lesson refuses views, and future lessons are searched too |
| A2 | A bucket with versioning kept everything | Each removal ends by deleting the class's old versions, and then their delete markers |
| A3 | A refused deletion was only logged | A recorder tracks each removal until it succeeds. Replies and `status` name it |
| W5 | A download outlived its revocation, unless it was opened with a valid link | A player asks about every download in the browser, through a route that needs no token |
| D3 | A voice whose grant is in no stored event was kept and served | Replays omit it after the erasure of an attendee, and the class stays pending |
| D4 | A download kept the name of an erased student who never spoke | The manifest counts erased names |
| D5 | A class at its limit of 4,096 erasures stopped the search | Any failing class is pending, and the search goes on |
| D6 | One stalled read stopped all of a recorder's erasures | Each attempt has a timeout, and 16 classes run at once |
| E6 | Gateways served the student for ten minutes | The keys of cached scores and questions have the class's audit count |
| E6 | The name stayed in the floor store's files | See below |
| E6 | No command reached a recording whose class a restored backup lacks | `status` and the erasure name it |

Tests on the last release reproduced D3, D5 and D6. The browser test fails there too, but W5 alone explains that, so D4 by itself was only read.
A voice without a known speaker is not deleted, because it may be another student's.

**The floor store.** A search of the floor nodes' files found the name long after the erasure, in tables and in write-ahead logs that Pebble keeps for
reuse. After the snapshot that follows an erasure or a deletion, a node now flushes, removes the logs that existed before, and compacts the log's
prefix and the class's part and files. An empty file lets the next process finish that. Turning off the reuse of logs would have been simpler, but it
makes every commit sync the file's size. The trigger is the audit record, because a replica that gets a snapshot transfer sees no log entry.

**Choices.**
- A deletion answers 200 with `unconfirmed`, and its command exits with 0, because it completes without a repetition. An erasure fails while a class
  is pending, because it needs one.
- The recording's settings list a student only if the search finds the student, or cannot tell. Listing every attendee, as before, would fill the
  4,096 entries, and would now remove every classmate's download.
- The check of a download takes no token, because a receipt signed with the ticket key would end at the next rotation. It needs the class's ID, and answers
  one bit that the class's people already have.
- The removal of versions is a step of its own, and not a part of `RemoveAll`. Credentials that cannot list versions thus fail `status`, but do not block
  the writes that remove muted speech.

**Cost.** An erasure reads every class's board, and each recorder reads every recording's events and views. It fails while any class runs, ended under
15 minutes ago, or has a recorder down. A deletion's reply takes up to 3 s. A purge rewrites the tables that hold the class.

**Restores.** No record of an erasure survived a restore. A gateway now syncs one file for each class before it commits an erasure, with a hash of the class and the ID, and the shard's log epoch.
When the epoch changes, it finds the student among the class's people by that hash, and erases again until every store has confirmed. It spares later classes of the same student.
Whoever has that disk can test a guessed ID against the hash, which any record that prevents a return must allow.

**IDs in a recording's settings.** Gateways and recorders must recognize late objects and views, so the settings listed the ID, and every new backup had it. They now list a hash of the class and the ID, and the ID's length,
by which a blanked speaker is recognized. A guessed ID can be tested against it. The lists of 4a4d6b9f still apply, and keep their IDs (`TestHashedAndPlainListsSelectTheSameStudents`).

**Captions.** An upload precedes its commit, so removing every other version would race with it. The object's number is now the revision that is to commit it, and a recorder removes the
others up to the committed revision. A restored backup can therefore name captions that are gone, which was [K265](k265-restored-record-names-removed-captions.md).

**Copies from before a bucket.** Such a copy can be the only one, so a recorder removes it only with its class. Until the operator has moved it, a search or a removal in that class fails with its path
(`TestCopyFromBeforeABucketKeepsErasuresPendingAndIsDeleted`).

**Why an erasure cannot complete in the 15 minutes after a class.** A relay that is cut off holds the student's ID and name in a report, and no node
knows which relays have one. When it arrives, it is a log entry on every replica's disk, and in the next backup, before any state machine can filter it. A mark in the shard could keep the row out of the
attendance, but the answer "every store has confirmed" would be false. Refusing the report would lose the other students in it, which was [K105](k105-erasure-discards-attendance.md).
So the class is pending until it accepts no report, and the recording is erased at once. A check that expects success 30 s after the end has to wait for `attendance.finalized`.

**A lost gateway disk.** Only one gateway had an erasure's file. It now sends new files to the others before it answers, and once a minute sends all to any gateway whose list differs. Each repeats them by itself.
A gateway that is down delays the reply by a query's timeout (`TestRestoreUndoesNoErasureAlthoughItsGatewaysDiskIsLost`). If every gateway's disk is lost too, the cluster has no record of the erasure.

**Future lessons.** A roster removes no member, so the shard rebuilds a class that has not started from its members' records, without that one. The log entry has only the hash, and its audit record starts the same purge as
any erasure's. A repetition spares [later data](k281-repetition-erases-later-data.md). The shard refuses, and the class is pending, while the student has an open visit, whose end would name them in the log
again, or if an event may name them, which cores and recorders hold too. With over 1,024 events it cannot tell. A visit that a cut-off relay has not reported yet can add the student again, as in any future lesson
(`TestErasureFromAFutureLessonReachesEveryDiskAndSparesTheRest`).

**Lost classes.** `--course` skipped a `lost-ID` class, which has no course, and reported success. Such a class is now searched and named as pending, but not changed, because it may be of another course.
The request therefore pages through all classes (`TestErasureFromACourseNamesALostClassThatHasTheStudent`).

**Between a restore and the repetition.** A gateway keeps its list in memory by class. While an entry's log epoch is not the shard's, attendance, questions and ranking omit that student. For an erasure from a future
lesson they answer 503, because only the shard can tell the student's later data from the earlier. So does every request for a class whose recording's settings lack a listed hash, which takes one commit to repair.
A class that the backup has in memory no longer waits for its archival: the shard removes the member at once (`TestErasedStudentIsInNoReportBeforeTheRepetition`, `TestRecordingIsRefusedUntilItsErasureIsRepeated`).

**Still open.** The shard refuses a student whom events may name, because cores, clients and recorders hold the same events. With over 1,024 events it cannot tell; a first version accepted then, and the name returned in the recording. A future lesson then stays pending (`TestStudentIsErasedFromAFutureLessonWhoseEventsNameThem`),
and a class that runs again after a restore shows the student to those who join it (`TestErasedStudentLeavesAClassThatARestoreHasMadeRunAgain`). If the student attends that class again, the row [keeps the earlier visits](k330-later-data-after-a-refused-repetition.md).

**Failed attempt: future lessons.** The shard was given the digests of the users in the events that leave its memory before the start, so that over 1,024 events would no longer keep every visitor pending. It was dropped before its test passed.
That test showed that a lesson refuses strokes before its start, so few lessons have that many events, and the change needed a new field in every part. It also did nothing for a student whom an event does name.
For that case no code was tried. The shard can blank its own copy of an event, but cores, relays and pages keep theirs by index, and only a new log epoch, which belongs to the whole shard, makes them read it again.
A recording's erasure is limited by log epoch, and not by time, so it would also remove what the student says in the lesson ([K276](k273-erasure-from-a-future-lesson.md)). A fix needs an epoch for each class, and erasures with a cutoff in recordings.
The same digests, kept after the start, would help a class that a restore makes run again.

**Failed attempt: bans and audit records.** `experiments/hashed-bans.patch` replaces the ID of a ban in an archived board with a hash, and removes it from the class's audit records. `TestErasureRemovesTheIDFromBansAndAuditRecords` then passes.
On real processes the ban still refused the replay, and the audit lacked the ID. But a deleted class's audit kept it, and so did the floor nodes' tables. A restore brought it back, because the repetition finds no student who was only banned.
The patch was not adopted: it also destroys, for good, the record of whom a moderator banned, which the manual says stays. A whole fix needs an audit that survives with a hash, an erasure from deleted classes and future lessons,
and a purge that covers the audit's keys. The test is expected to fail.

**Tests.** `TestErasureRemovesOneStudentFromRepliesAndReplicas` and `TestErasureAndDeletionReachRecordingsThatARestoredBackupLacks` search the disks, a
backup and the replies of real processes. `TestErasureReachesEveryStoreOrNamesTheClassAsPending` has each state of a class, `recorder/archive/erasure_test.go`
each fault of a store and the bucket's versions, `TestPurgeRemovesErasedDataFromEveryFileAndKeepsTheRest` the floor store, and
`web/test/download-removal.test.ts` the downloads.
