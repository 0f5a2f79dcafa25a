# K324: The recording of a `lost-ID` class cannot be played (open)

**Found by** an independent, model-run test of restores with spread shards, whose directory's backup was older than the class. The recording was intact, but answered 404 "created without is_recorded", and `status` did not name it.

**Cause.** The adopted record has no schedule, so it lacks `is_recorded`. It has also lost its course, its time of creation, and whether the recording was unpublished, deleted or had erased students.

**Narrowed.** The 404 now names the lost settings.

**Left to try.** A recorder could report that it stores the class, and the directory could then mark the recording as unpublished. The erasures must be repeated first. No code was tried.

**Test.** `TestRecordingOfALostClassCanBePlayed` is expected to fail.
