# K275: A returning core cleared a real attendance gap

**Found by** an independent, model-run test of [K125's fix](k125-silent-cores.md), which caused it. A class started without a quorum, and a student joined. The cores died, and 30 s later the relays. The report was complete without her.

**Cause.** A core's previous end excused the whole outage if the log had no start and no students. It has neither after a start without a quorum.

**Fix.** That change is undone, so K125 is open as before. No test of its own shows this case; a further attempt at K125 needs one.
