# The control plane at 1,000 nodes

`scenarios/thousand-nodes.yaml` was run with 102, 300 and 1,002 processes. All figures are measured unless marked. `docs/performance.md` has the result.

## Bottlenecks, in the order in which they appeared

| Symptom | Cause | Fix |
|---|---|---|
| 102 nodes used up the proxy's 20,000 descriptors after a floor node was killed | Every node dialed every floor node for good, and redialed a dead one every 150 ms. The proxy also kept each abandoned connection | Relays connect only while they have viewers. Connections close after 90 s without a message. Dials back off to 1 s, except those of cores, gateways and floor nodes to floor nodes |
| 102 nodes took 35 s to start. A cluster file of 1,000 nodes took 37 s and 14 GB of allocations to load, on every node | For each address, the YAML library built a map of all tokens of the file | Values are unlinked from their neighbours before decoding: 0.2 s and 48 MB. Another library would have lost the line numbers in errors |
| An idle relay used 15 millicores | Four reports a second, 12 keepalive connections, and an event loop that held its processor in a raw system call, which the runtime interrupts | A report every 750 ms, and a wait in the runtime's poller after 1 s without a packet |
| An idle relay peaked at 175 MB | The advice for huge pages allocated one block, which the runtime cleared | Small blocks |
| A gateway's summary repeated each report, and one gateway heard all relays of the previous region | | Each report is passed on once. A relay picks two gateways of its region and one other by a hash |
| With 300 nodes only the first fault fired | The harness read every node once for each surviving relay | One reading |
| 1,002 nodes took over three minutes to start | The harness encoded a cluster file for each node | One for each region |

Together, at 300 nodes, as control bytes a second / connections / millicores of the median node (one run each, the same harness, 32 idle CPUs). The
changes were not measured one by one, and the floor node's figure includes the [cheaper strokes](floor-replication.md#messages-for-one-stroke).

| | Before | After |
|---|---|---|
| Idle relay | 3,935 / 16 / 14.8 | 229 / 3 / 2.2 |
| Floor node | 69,233 / 592 / 180 | 43,417 / 191 / 101 |
| Gateway | 70,262 / 232 / 67 | 33,668 / 122 / 33 |
| All servers | 6.9 cores | 3.1 cores |

With 1,002 nodes the earlier code did not start: the proxy ran out of descriptors at the 378th relay. Eight cores were too few for 300 processes with either
code (void runs).

Presence, bans and the directory needed nothing. Presence goes from a relay to the class's cores, bans travel down the class's tree, and only gateways read the directory.

## What still grows

A gateway gets the load of every relay: 63 bytes a second for each. Summaries by region would be flat, but a gateway ranks standbys relay by relay, so it would need
another placement. At 57 millicores for 1,000 nodes that was not worth it. An idle interval of 1 s was rejected, because it needs a longer timeout, in which a dead relay gets viewers.

## Placement for 1,000,000 viewers

Simulated by `TestEvening`, with 1,000 relays in six unequal regions and reports that are one interval old.

| | Before | After |
|---|---|---|
| Time for one join, under the gateway's lock (measured) | 281 µs | 8 µs |
| Most standbys on one relay, with a mean of 1,000 | 6,323 | 1,357 |
| Highest utilization after the loss of the largest region | 108% | 76% |
| Most classes that one relay receives | 17 | 21 |

A join had filtered all relays about ten times, with a map lookup for each. It now scans one region, and stops each pool at 16. The standbys piled up because a class's
pool was its first 16 relays, and the reserve assumed that the other regions are equal. A bound of 1.25 times the mean moves the pool on.
