# K281: A restore erased what a student had added to a lesson after an erasure

**Found by** an independent, model-run review of [K112](k112-erasure-misses-stores.md)'s fix, and reproduced on real processes.

**How it showed.** A student is erased from a future lesson, opens it again and asks a question. A backup from after that is restored. Within a second the question was gone.

**Cause.** The gateway's entry named only the student. Its repetition erased whatever the lesson had, and so did a second gateway's.

**Fix.** An erasure has a cutoff. A class counts generations: the log epoch, and the erasures that were prepared in it. Each question and each member's newest request or visit has its generation, and visits are compared with the
time up to which they had been reported. The gateway reads the cutoff, commits a preparation that starts the next generation, writes its entry, and commits the erasure. The original and each repetition are the same entry.
It removes a member without later data, and otherwise only the earlier questions and visits. If the class has been archived meanwhile, the gateway changes the files instead. A student who has returned then keeps the earlier time of joining and the count of questions.

The same mistake applied to an ended class that a restore had undone, that was taught again, and that a second restore found with the student. Its entry has the time of the erasure, and spares a row that starts later
(`TestRestoreUndoesNoErasureAlthoughItsGatewaysDiskIsLost`).

An independent, model-run test of that fix found more. An entry for deleted classes erased attendance from after it, so it has that time too. A first version compared class times, whose origin changes if a restore drops the placement. For the same reason the shard spares every visit of a member whose first generation is later. And the repetition listed the student in the recording's
settings of a lesson that was still to be taught again, which removed the new voice. It now limits that element to the log epochs up to the erasure's, and such an element hides no views
(`TestErasureFromADeletedClassSparesOnlyAttendanceFromAfterIt`, `TestRepeatedErasureSparesTheVoiceInALessonThatIsTaughtAgain`).

**Rejected.** Remembering the IDs of applied erasures covers a later backup, but not a student who returns between the restore and the repetition. A time of the wall clock as the cutoff would erase later questions after a clock step.

**Cost,** computed. An erasure takes a second log entry. After a restore or an erasure, a class stores 12 more bytes for each member and question, in disk format 9.

**Tests.** `TestRestoresKeepAnErasureFromAFutureLessonAndTheStudentsLaterQuestion` uses real processes, `TestRepeatedErasureRemovesTheEarlierDataAndSparesTheLater` has each order of the backup, the return and the start, and
`TestErasureBeforeACutoffKeepsALaterQuestionAndItsRow` the files.
