# Status, selftest, alerts and reloads reported success

**Found by** two independent, model-run tests of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `selftest` passed with the media ports of two of three machines blocked | Its clients failed over | It shakes hands with every core and relay that is not drained, and connects over TCP | `TestSelftestNamesEachUnreachableMediaPort` |
| `status` passed with an isolated floor node, gateway and relay | It read neither readiness nor heartbeats, and a replica without a leader counted as serving | Each is a problem | `TestProblemsNameUnreadyAndOrphanedNodes` |
| `ClassroomNoQuorum` was silent with all floor nodes down, and would fire for two isolated ones of five | It counted only running nodes without a leader | `absent()`, and no alert while every group has a leader | `deploy/alerts_test.yaml` |
| One drain hid other machines' dead relays | The rule matched `instance`, which is the same loopback address everywhere | It matches all of the target's labels | The same |
| A reload ignored `egress_mbps`, the WebRTC addresses, `data_directory` and `ca.crt` | They are read only at the start, and were not compared | The reload is refused | `TestReloadRefusesSettingsThatNeedARestart` (not `ca.crt`) |

The digest that `status` compares now also covers `worker_count`, `egress_mbps` and `public_url`.

**Cost.** A relay that has just got a class has no parent yet, so a gateway that sees such a state asks again after 500 ms.
`selftest` must run where every public media address is reachable.

Heartbeats alone did not pass the original case: the isolated relay had lost its viewers, and so the class. A relay without a class now tries the cores over TCP
(`TestStatusNamesAnIdleRelayThatReachesNoCore`), which misses a fault of UDP alone.

An independent, model-run test of the fix changed a relay's address, and reloaded every node but the gateways. `status` passed, because the digest
left out all addresses. Every gateway, core and relay gives clients the public media addresses, so those must agree, and the digest now covers them
(`TestDigestCoversTheAddressesThatClientsDial`). Copies with another `media_address` therefore need `public_media_address`.

The manual told operators to check `/v1/health` from a load balancer, but it answered 200 at a gateway that had restarted without floor control and admitted
nobody. It now answers 503 there, and still lists the other gateways (`TestHealthFailsWhileTheGatewayAdmitsNobody`). A gateway that has lost floor control
since its start still admits people, and so stays healthy.

Later independent, model-run tests found more:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `status` and `/ready` passed while a replica was 115 MB behind after a partition, so the operator stopped another | Only a start made a replica catch up | A heartbeat names the commit index. A replica that lacks it is catching up | `TestReplicaThatLacksCommittedEntriesIsNotServing` |
| With the first gateway cut off, `status` said that no group had a quorum | The command took any answer | It then asks the others, and shows the most complete view. So does `student show`. During a real outage that takes longer | `TestCommandsPreferAGatewayThatIsNotCutOff` |
| The first fix missed a replica behind a slow link | The heartbeats waited behind the entries | The leader names followers that are a second behind, and `status` takes its word. It also tells the follower, on the connection for large messages | `TestFollowerLearnsThatItsEntriesArriveLate`, `TestLeaderNamesAFollowerWhoseEntriesArriveLate`, `TestProblemsNameAReplicaThatOnlyItsLeaderKnowsToLag` |
| Both commands passed with an unreachable `webrtc_address` | Neither used it | `selftest` connects over TCP, and opens a WHEP session over UDP. `status` has no class, so it tries only TCP. It excuses a NAT's address at which no core or relay answers either, because it must work inside a NAT without hairpinning | `TestStatusNamesAnUnreachableWebRTCAddress` |
| `status` named a healthy gateway beside a node with another cluster file, and every other node if that gateway's differed | The first node was the reference | The most common value is | `TestProblemsNameOnlyTheNodeWithAnotherClusterFile` |
| The probe failed at `::1`, and raised a false alarm for a NAT's machine with only a gateway | pion gathers no such candidate, and only a core or relay revealed a NAT | It binds the route's source address. Any IP but the gateway's own can be a NAT's, so only `selftest` checks such a machine | `TestClassRunsOverIPv6AndHTTPSWhoseCertificateIsReloaded`, `TestStatusExcusesTheNATOfAMachineWithOnlyAGateway` |
