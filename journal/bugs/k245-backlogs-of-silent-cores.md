# K245 and K246: A recorder gave up on a core that still had the teacher's audio

**Found by** an independent, model-run test of partitions on real processes.

- K245: the teacher's region was cut off for 90 s, and a gateway replaced its core. The replay lacked 89 s that a student had heard. Without a spare core, it lacked nothing.
- K246: both recorders reached floor control but no core at a class's end. The recording was final and ready after 11 s, and audio that returned after 60 s was never fetched. A class of 28 s got a gap of 51 s.

**Cause.** A capture asked only the current cores. After the end it waited 5 s for a second core and 60 s for the first, although a backlog lasts ten minutes.

**Fix.** A capture asks every core that it has seen in the record, and the replaced ones that the record names. It is finished when each has had no further frame after the end, or when their backlogs have
expired. Until then a recording with a gap is not final, by the rule of [K228](k228-final-before-catch-up.md). The capture leaves the stream after 5 s, so no node keeps the class for it.
A gap in the coverage ends with the class.

**Cost.** A recording with a gap is ready up to ten minutes later if one of its cores has died, because a recorder cannot tell that from a partition. One without a gap waits for nobody.

**Limit.** The record names only the last core that each position has lost. A recorder that was down through two replacements of one position does not ask the first. That loses audio, so it is listed under K103, and `TestRecorderThatWasDownThroughTwoReplacementsAsksEveryCore` is expected to fail. No fix was tried.

**Tests.** `TestCaptureReadsEveryCoreThatAnswersBeforeItsBacklogExpires` and `TestCoverageAfterTheEndExtendsNoGap`.

**A drained core is waited for too.** A last reply that declares its backlog complete would not be safe. The core can be started again, and serve the teacher behind a partition from the recorders, which see the same
silence. `TestStatusPassesForARecordedClassWithoutATeacherAfterACoresDrain` shows that the wait raises no problem in `status` during the class.
