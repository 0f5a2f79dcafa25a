# K264 and K268: A restore undid a change of a recording's settings that was to be repeated

**Found by** an independent, model-run test of recent fixes to recordings, on real processes.

**How it showed.** `class delete`, `recording delete` and `recording erase` said that a gateway repeats them after a restore. A deleted class was back after one, and so was a voice that was erased while a recorder was down.
K268: after the repetition of `student erase`, a download with the student's voice passed as current again.

**Cause.** The commands shared their last line with `student erase`, which alone wrote to the gateway's list of erasures. Its repetition searched the recorders, which had already removed the student, and so listed nobody in the settings.

**Fix.** Each hash that either erasure adds to the settings goes to that list too, and is added again, without a search, when the directory's log epoch changes. The two deletions again tell the operator to repeat them, as in 4a4d6b9f. Repeating those
automatically was rejected: a restore is the only way to undo a mistaken `class delete`, and would then destroy the class again.

**Tests.** `TestRestoredRecordingListsItsErasedStudentsAgain`. The wording of the deletions has none.
