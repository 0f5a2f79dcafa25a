# The checker failed correct snapshots if events preceded the first join

**Found by** a generated scenario on real processes, without a fault. A slide was uploaded before anybody joined, and `inconsistent_snapshots` failed.

**Cause.** The checker replays the events that its clients have received, and compares each snapshot with the result. No client gets an event from before the first join.
The simulator fills that gap from floor control's memory, which a run on real processes could not read.

**Fix.** After the run, the load generator reads each class's committed events with `GET CLASS/log`, which needs an admin token. They fill in only what no client has received.

| Rejected source | Why |
|---|---|
| The first snapshot as the replay's start | A wrong first snapshot would pass |
| A client that joins at the class's creation | It changes the workload, and hides bugs of a class without people |
| A debug endpoint of a floor node | It would serve a class's content without authorization |
| A mesh certificate for the load generator, or the floor nodes' files | A run against a deployment has neither |

**Tests.** In the scenario of `TestAuditReadsTheEventsBeforeTheFirstJoinFromFloorControl`, the previous checker fails 9 of 9 correct snapshots, and the new one none.
Against a server that was built to add 1 to a slide's width in its state, the new one fails 3 of 9. `check/committed_test.go` has a wrong snapshot too.
