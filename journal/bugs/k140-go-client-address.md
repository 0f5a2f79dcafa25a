# K140: The Go client did not migrate to a new address

**Found by** an independent, model-run test of cores and relays. At each change of the teacher's address, a speaker heard nothing for 200 to 385 ms.

**Cause.** A connected UDP socket keeps its source address. Only the load generator called `Endpoint.Rebind`, so the client waited for a timeout and dialed again.

**Fix.** A send on a connection that has been silent for 30 ms asks the system which address a new socket would have, and rebinds if that has changed.
The original test now measures gaps of 21 to 25 ms, and 12 migrations.

Errors of the send were rejected as the signal, because a device that keeps its old address beside a new default route gets none.

**Cost.** A client opens and closes one socket for each check, at most 33 times a second. A viewer notices the change at its next send, which can take 300 ms.

**Test.** `TestConnectionFollowsTheSourceAddress`.
