# K360: A backup that has an erasure removes a later voice (narrowed)

**Found** during the fix of [K359](k359-repetition-erases-later-voice.md), and reproduced on real processes, also with 90ece88a, which precedes the fix of K355.

**How it shows.** Backup A has a recorded lesson as a future one. The lesson is taught, a student is erased from it, and backup B is written. A is restored, and the lesson is taught again with that student on stage.
After a restore of B, the recorders remove the student's new voice from their disks.

**Cause.** The original erasure listed the student in the recording's settings for all log epochs. B has that listing, and the recorders apply it by themselves, so no repetition is involved.

**First attempt.** With the original listing limited to the current epoch, the test of the bug passes. But a listing with a limit hides no views, which have no epoch, so an ordinary erasure no longer removes them, and
`TestErasureReachesEveryStoreOrNamesTheClassAsPending` fails. The attempt was dropped.

**Rejected: a limit that also hides views.** It fails in two ways.
- A later epoch can have earlier data. If a restore makes the class run again, the recorders store the student's name and questions once more, in the new epoch. On real processes both were there until the restore of B removed them.
- Epochs follow the wall clocks, so with wrong clocks a restore can start one below an earlier one. The shard's epoch is then no upper bound of the earlier speech.

**Fix.** The listing is a *dated element*, with the highest epoch that floor control or any recorder's search has. It removes the views, and all of the student up to that epoch. Above it, it spares the voices,
and the events of an epoch in which the student has a voice. `Summary.Voices` says so, because a restored stage has grants without audio. Code that does not ask for an epoch treats the element as a plain one, and so erases too much rather than too little.
`recording erase` and the repetitions write the same element. A second erasure adds one with a higher epoch. If a recorder is silent, or `recording erase` finds the class running, no bound is known, and the element has none, as before. The lists of 4a4d6b9f keep their meaning.

The ledger's entry takes the element's epoch. The manifest's count of erased names compares hashes, because the two lists can have different epochs.

**Cost.** Up to 22 bytes more for each element, and two optional fields on the wire. A late object of a later epoch is stored before it is redacted, and the class is pending meanwhile.
If a restore makes the class run again and the student speaks in it, that epoch's copies of the earlier questions now outlast a restore of B. K112 lists that for a student who returns.

**Still open.**
- An element without an epoch still removes the later voice, also once the silent recorder has confirmed (`TestBackupWithAnErasureThatARecorderMissedSparesALaterVoice`, expected to fail).
- A student who asks in the second lesson but does not speak loses the name and the question in its recording. So can one who speaks, if a recorder copies that epoch's events before the voice while B's listing applies.
  A summary would need the lesson's origin to tell a second lesson from one that runs again, as in [K328](k328-two-lessons-in-one-segment.md).

**Tests.** `TestBackupWithAnErasureSparesALaterVoice` has both commands, a repetition and a second erasure. `TestErasureCoversAnEarlierVoiceInAHigherLogEpoch` has the wrong clocks,
`TestDatedErasureSparesOnlyALaterEpochWithTheStudentsVoice` the recorder, and `TestDatedErasureIsAppliedWhileARecorderStillHasTheStudent` the replay.
On real processes, the second lesson lost all 326 served frames of the student before the fix. With it, it kept them and the question, also with a recorder down during that lesson, and a second erasure removed them.
