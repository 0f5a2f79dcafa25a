# K360: A backup that has an erasure removes a later voice (open)

**Found** during the fix of [K359](k359-repetition-erases-later-voice.md), and reproduced on real processes, also with 90ece88a, which precedes the fix of K355.

**How it shows.** Backup A has a recorded lesson as a future one. The lesson is taught, a student is erased from it, and backup B is written. A is restored, and the lesson is taught again with that student on stage.
After a restore of B, the recorders remove the student's new voice from their disks.

**Cause.** The original erasure lists the student in the recording's settings for all log epochs. B has that listing, and the recorders apply it by themselves, so no repetition is involved.

**Attempt.** With the original listing limited to the current epoch, the test below passes. But a listing with a limit hides no views, which have no epoch, so an ordinary erasure no longer removes them, and
`TestErasureReachesEveryStoreOrNamesTheClassAsPending` fails. The attempt was dropped. A fix needs a listing that covers the views and only the earlier epochs, in the gateways and the recorders alike.

**Test.** `TestBackupWithAnErasureSparesALaterVoice` is expected to fail.
