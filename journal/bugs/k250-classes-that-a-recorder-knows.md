# K250 and K256: A recorder knew a lost class, and did not know a future one

**Found by** an independent, model-run test of the operator's tools.

- K250: a forced recovery lost a recorded class. `status` passed, and an erasure found no data, although the recorders had the student's voice.
- K256: a new recorder never copied the slide of next week's lesson, so `status` failed until that lesson was due.

**Cause.** An archive copies only the classes that the directory has named, and reports the others as possibly lost. The recorder named a running class only when it began to capture it, and the archive never forgot one.

**Fix.** Each list names every class that has not ended. When the directory's log epoch changes, the archive forgets all but the deleted classes, and the lists name them again.

**Cost.** After a rollback, an erasure is pending until the recorders have read the ended classes again, at 100 a second, as it is after their restart.

**Test.** `TestArchiveKnowsExactlyTheClassesOfTheDirectorysLogEpoch`.
