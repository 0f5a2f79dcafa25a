# K364: A drained relay and a short outage marked a complete report

**Found by** an independent, model-run test of the latest fixes, on real processes. The fix of [K351](k351-visit-lost-with-its-relay.md) had caused it.

**How it showed.** A class's students left, their relay was drained with a quorum 3 s later, and most floor nodes then paused for 4 s. The report had a gap and `is_incomplete`, although every row was correct.

**Cause.** A node that exited reported only on classes with waiting starts or ends of visits. The time since its last report then looked like that of a node that had died in the outage.

**Fix.** Before it exits, a node sends one last report on each class that it serves, and waits for the commit.

**Cost.** One log entry for each such class. Without a quorum, the node exits up to 1 s later, which is the existing limit of that wait.

**Test.** `TestDrainedRelayLeavesNoGapBeforeAnOutage`.
