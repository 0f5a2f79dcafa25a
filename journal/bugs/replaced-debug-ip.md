# A replaced floor node kept the old machine's debug IP

**Found by** an independent, model-run test of the operator's tools. With `debug_address` on the private network, the node could not bind it on its new machine, and exited.

**Cause.** `replica replace` changed only that address's port.

**Fix.** A specific IP becomes the new control address's if that is private and bound directly, and otherwise loopback, because the debug server has no authentication. The command prints the change.

**Cost.** None.

**Test.** `TestReplacedReplicaGetsADebugAddressOfItsNewMachine`.
