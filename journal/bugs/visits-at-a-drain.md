# A drained node lost its last visits

**Found by** an independent, model-run test of the operator's tools, as a lead. On real processes, a student who left after 4 s, just before the relay's SIGTERM, had attended 1 s.

**Cause.** A node reports a visit's end after a second, and exited 300 ms after its last child had left.

**Fix.** The drain also waits until floor control has committed those changes. A first test, in which the student moved to another relay, passed without the fix.

**Cost.** A drain takes up to a second longer, and its full 8 s without a quorum.

**Test.** `TestDrainedRelayReportsItsVisits`.
