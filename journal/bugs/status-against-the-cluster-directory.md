# `status` succeeded although no node had a change

**Found by** an independent, model-run test of the operator's tools. After `key retire token` without a reload, every gateway accepted the retired key, and `status` succeeded.
After one reload, it named the only updated gateway.

**Cause.** A gateway compared the nodes with their most common value, and nothing compared them with the operator's files.

**Fix.** The command compares each node's cluster file and keys with the cluster directory's. `GET /v1/status` has no such reference, and keeps its rule.

**Cost.** `status` fails from an edit until its distribution, and with an outdated copy of the cluster directory.

**Test.** `TestStatusNamesTheNodesThatDifferFromTheClusterDirectory`.
