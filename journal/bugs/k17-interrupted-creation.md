# A scheduled class went live after an interrupted creation

**Found by** an independent, model-run test of floor control.

**How it showed.** A creation got 503, but the class existed. Students heard the teacher prepare, and the away timeout ended the class a
day early.

**Cause.** The directory and the shard each commit a part of a creation, and nothing repeated the second.

**Fix.** The teacher's claim of an epoch says that the class is scheduled, and the shard appends the missing event before the epoch. The
teacher may start the class anyway, so trusting that flag grants nothing.

**Rejected.** A periodic repair races with the claim. Committing in the shard first leaves a class there that nothing ever ends.

**Cost.** One bit of the stamping state.

**Test.** `TestInterruptedCreationLeavesAScheduledClassWaiting`.
