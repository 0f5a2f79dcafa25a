# A replaced floor node's machine kept its access

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `replica replace`, the other nodes accepted the old machine when it returned.

**Cause.** The command kept the node's certificate, and a floor node's entry cannot be deleted.

**Fix.** It issues a new certificate, and writes its fingerprint to the cluster file. It now also reads that file as the other commands do, with no-break spaces.

**Cost.** The command needs `ca.key`, and the new machine a new export. It still refuses while the old address accepts connections, because two machines
must not vote as one node.

**Tests.** `TestReplacementRevokesTheOldMachinesCertificate`, `TestReplacementEditsAFileWithNoBreakSpaces`.
