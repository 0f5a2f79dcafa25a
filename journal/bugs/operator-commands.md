# Export kept a deleted key, and other faults of the commands

**Found by** two independent, model-run tests of the operator's tools. The first two rows were shown on real processes, and the others were leads from reading.

| Symptom and cause | Fix | Test |
|---|---|---|
| `export` kept old files, so `install.sh` put a replaced floor node's key back on its old machine | It removes the cluster's secrets that the machine does not need, except in a cluster directory | `TestExportRemovesTheKeyOfAMovedNode` |
| With IPv4 for nodes and IPv6 for clients, HTTP listened only on the first | `init` and `add` listen on both | `TestGatewayListensOnBothAddressFamilies` |
| Concurrent `add` commands overwrote each other's nodes | Commands that change the cluster directory lock it | `TestCommandsLoseNoAdditionAndWrapNoTimeout` |
| `--away-timeout 1193047h` wrapped to 1,904 s | It is refused | The same |
| `class attendance` gave up after 10 s, before the gateway | It waits 45 s | None |
| An early SIGHUP ended a node, which systemd left stopped | The handler comes first, and the unit restarts after that signal | None; systemd was not run |
| A replaced file's directory was not synced | It is | None |

**Cost.** Two machines can no longer share one export directory.

Reading the code showed two more. A floor node restarted with a cluster file that lacked one of its groups, and the classes of that group were
silently gone. It now refuses to start (`TestNodeRefusesAStoreWithAGroupThatItNoLongerServes`). And `replica backup` did not sync the directory of
its file, so a power failure could lose a finished backup. That change has no test.
