# K360: A backup that has an erasure removes a later voice

**Found** during the fix of [K359](k359-repetition-erases-later-voice.md), and reproduced on real processes, also with 90ece88a, which precedes the fix of K355.

**How it shows.** Backup A has a recorded lesson as a future one. The lesson is taught, a student is erased from it, and backup B is written. A is restored, and the lesson is taught again with that student on stage.
After a restore of B, the recorders remove the student's new voice from their disks.

**Cause.** The original erasure lists the student in the recording's settings for all log epochs. B has that listing, and the recorders apply it by themselves, so no repetition is involved.

**First attempt.** With the original listing limited to the current epoch, the test below passes. But a listing with a limit hides no views, which have no epoch, so an ordinary erasure no longer removes them, and
`TestErasureReachesEveryStoreOrNamesTheClassAsPending` fails. The attempt was dropped. A fix needs a listing that covers the views and only the earlier epochs, in the gateways and the recorders alike.

**Rejected: a limit that also hides views.** A later epoch can have earlier data: if a restore makes the class run again, the recorders store the student's name and questions once more, in the new epoch.
And epochs follow the wall clocks, so with wrong clocks a restore can start one below an earlier one.

**Second attempt, 36f43e7f, undone.** The listing carried the highest epoch that floor control or any recorder knew. Above it, it spared the voices, and the events of an epoch in which the student has a voice.
On real processes the second lesson then kept the 326 frames that it had lost. An independent, model-run test of that change found three new bugs:

- A recorder that died between the student's grant and first frame blanked the grant, while the voice was spared. `recording erase` then succeeded and left the voice, and erasing another student with an ID of the same length deleted it.
- Repeating an ordinary erasure while a recorder was down added a second element, which invalidated every student's download.
- After such a restore, `recording erase` also removed the spared name and questions.

The first is worse than this bug, and the change still failed if a recorder was silent during the erasure. A summary needs the lesson's origin to tell a second lesson from one that runs again, as in [K328](k328-two-lessons-in-one-segment.md).

**Test.** `TestBackupWithAnErasureSparesALaterVoice` is expected to fail.

**Closed** by [one history for each class ID, and tombstones](../decisions/one-history.md).
