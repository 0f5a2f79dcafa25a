# K325: After a restore, a future lesson's gap grew until it got cores

**Found by** an independent, model-run test of a term with a nightly backup.

**Cause.** A restore may have dropped a lesson that was held early, so the report of a class without cores has a gap from its creation. That ended at the shard's first dated entry, which for such a class is the read itself.

**Fix.** Nobody has joined a class without cores since the last rollback, so its gap ends there. A regular placement [removes the gap](k210-restore-marks-later-lessons.md), as before.

**Test.** `TestGapOfALessonWithoutCoresEndsAtTheRestore`.
