# K138: an enrolled node could not leave while one gateway hung

**Found by** an independent, model-run test of the operator's tools. With the gateway of `--join` paused, a relay exited as an active member, and kept its keys.

**Cause.** The node tried the gateways in a fixed order, and one attempt's timeout was that of the whole departure. The operator's commands likewise waited for the first gateway's timeout.

**Fix.** Enrolments and departures can be repeated without effect, so they ask the next gateway after 300 ms, as a join does. A command's write must not be hedged, so it starts with a gateway that has
just answered a health check.

**Cost.** One more request for each command, if the cluster has several gateways.

**Test.** `TestMemberLeavesAndCommandsAnswerWhileTheFirstGatewayIsPaused`.
