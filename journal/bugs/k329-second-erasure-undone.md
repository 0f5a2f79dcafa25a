# K329: A restore undid a second erasure of a student from one class

**Found by** an independent, model-run test of [K281's fix](k281-repetition-erases-later-data.md), on real processes.

**How it showed.** A student is erased, attends the lesson again after a restore, and is erased again. A second restore brought the row and the question back for good, also if the class had been deleted.

**Cause.** The gateways assumed one entry for each student and class, but the first entry now spares the later data. Its repetition forgot the student's ID, so the second found nobody.
A deleted class that an entry listed got no second one, and only the first of several applied.

**Fix.** The ID is kept until all of the class's entries are repeated. An erasure lists a deleted class again in each log epoch, and every entry applies.

**Test.** `TestRestoreUndoesNoSecondErasureOfAStudentWhoHadReturned`.
