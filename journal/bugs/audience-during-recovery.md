# The teacher's count of students doubled while cores recovered

**Found by** a model-run reading of the code, and reproduced in simulation: 6 viewers for 3 students.

**Cause.** Without a quorum, a restarted core subscribes to a relay. It reported its audience there too, and the relay added that to its own report.

**Fix.** A relay ignores the audience of a class's core. That has no cost.

**Test.** `TestAudienceCountsOnceWhileCoresRecoverFromARelay`.
