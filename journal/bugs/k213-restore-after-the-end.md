# K213: Backups of different ages gave a whole recording a gap of 30 days

**Found by** an independent, model-run test of the operator's tools. The directory's backup preceded a lesson, and its shard's followed the end. After the restore, the recording was longer and had a gap of a month.

**Cause.** The directory runs that class again until it learns of the end. Recorders store its events in the new log epoch, with coverage at the present class time.

**Fix.** A gateway ignores a log epoch that follows the class's end, and has neither a frame nor more events. The fix of K122, which omits repeated events, did not suffice: the time between the two coverages remained a gap.

**Test.** `TestRestoreAfterTheEndChangesNoTimeline`.
