# K359: A repeated erasure removed what the student had said after it

**Found by** an independent, model-run test of the latest fixes, on real processes. The fix of [K355](k355-erasure-between-restores.md) had caused the case that it found.

**How it showed.** Backup A had a recorded lesson as a future one, and backup B as ended. A was restored, a student was erased, and the lesson was taught again with that student on stage.
After a restore of B, both recorders removed the student's new voice from their disks.

**Cause.** A repetition looked for later data only in the restored record and attendance. The recorders are not rolled back, so they can have a log epoch that neither knows. It then listed the student in the recording's
settings for all epochs, and gave the ledger that listing with the current epoch. The repetitions for an ended class, a deleted class and a recording's lists had the same mistake.

**Fix.** Each repetition asks the recorders for the recording's epochs. If one lies after the erasure's cutoff, the listing is limited to the cutoff's epoch. The ledger gets the epoch that the repetition has covered.
While a recorder is silent, the listing has the limit too, and the repetition stays pending until it is known whether the limit can go.

**Rejected.** A limit on every repeated listing would hide no views after a plain restore. A first version also spared the record's own epoch. If a restore has made the class run again, that epoch starts with a
checkpoint that names the student, so it is covered when the attendance has no later visit. A second version took the epochs that earlier repetitions had covered from the recording's settings.
Those can be repeated after the shard's entry, which failed a test once in about 20 runs, so the ledger decides.

**Cost.** One query to the recorders for each listing that is repeated. A listing with a limit hides no views, and spares every later epoch, also one in which the class has only run again.

**Still open.** [K360](k360-restored-erasure-removes-later-voice.md), in which the backup itself has the listing.

**Tests.** `TestRepeatedErasureSparesALaterVoiceThatOnlyTheRecordersKnow` fails without the fix for each of the four kinds of erasure. `TestRepeatedErasureHidesViewsOnceNoRecorderHasALaterEpoch` and
`TestRepeatedErasureCoversTheEpochsInWhichAClassRunsAgain` guard against sparing too much.
