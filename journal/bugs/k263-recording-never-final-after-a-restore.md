# K263: After a restore, an ended class's recording never became final

**Found by** an independent, model-run test of recent fixes to recordings, on real processes.

**How it showed.** A backup had an ended class whose recording had a gap and was not ready yet. After the restore it was never ready, and the replay lacked the events that the recorders had missed.

**Cause.** Only running classes get the new log epoch. The capture watched the ended class in its old one, so the client dropped every update. [K228](k228-final-before-catch-up.md)'s fix had removed the timeout that hid this.

**Fix.** The capture of an ended class watches in the shard's current epoch, and stores under the class's own. It omits an event that is stamped over a minute after the recorded end, because a shard that has lost the end appends another.

**A related lead,** confirmed by a unit test: a gateway kept the time at which it first saw a class's end, also if a rollback let the class run again. The key now includes the time of the end.

**Tests.** `TestRecorderFinishesAnEndedClassAfterARestore` and `TestSecondEndAfterARollbackSettlesAnew`.
