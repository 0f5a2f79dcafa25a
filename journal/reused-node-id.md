# A reused node ID silenced a class

**Found by** an independent, model-run test of the operator's tools. After the last relay was removed, `classroom add` gave its ID to a core.
Once the class had only that core, the connected teacher's Go client delivered 0 of 1,000 frames.

**Cause.** The new ID was the cluster file's highest plus one. The client kept the removed relay's endpoint, and searched relays before cores.

**Fix.** `add` also counts the certificates in the secrets directory, where a removed node's remains; a counter in the cluster file would not know of
earlier removals. An operator may delete that certificate, so the client also drops an endpoint whose ID returns in the other role. There is no cost.

**Tests.** `TestAddedNodeGetsNoRemovedNodesID`, `TestRenewalReplacesTheEndpointOfAReusedID`.
