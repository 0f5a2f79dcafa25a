# K275: A returning core cleared a real attendance gap

**Found by** an independent, model-run test of [K125's fix](k125-silent-cores.md), which caused it. A class started without a quorum, and a student joined. The cores died, and 30 s later the relays. The report was complete without her.

**Cause.** A core's previous end excused the whole outage if the log had no start and no students. It has neither after a start without a quorum.

**Fix.** That change is undone. The [later fix of K125](k125-silent-cores.md) excuses only a core that has not served the class.

**Test.** `TestStudentWhomOnlyDeadNodesHaveServedLeavesAGap` fails with the undone change, without a quorum and also behind a partition.
