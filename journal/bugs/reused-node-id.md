# A reused node ID silenced a class

**Found by** an independent, model-run test of the operator's tools. After the last relay was removed, `classroom add` gave its ID to a core.
Once the class had only that core, the connected teacher's Go client delivered 0 of 1,000 frames.

**Cause.** The new ID was the cluster file's highest plus one. The client kept the removed relay's endpoint, and searched relays before cores.

**Fix.** `add` also counts the certificates in the secrets directory, where a removed node's remains; a counter in the cluster file would not know of
earlier removals. An operator may delete that certificate, so the client also drops an endpoint whose ID returns in the other role. There is no cost.

**Tests.** `TestAddedNodeGetsNoRemovedNodesID`, `TestRenewalReplacesTheEndpointOfAReusedID`.

## Stored cores that are relays

**Found by** another independent, model-run test of the operator's tools. After a restore into a new cluster directory, a class's core IDs belonged to relays.
A teacher who joined before their replacement published to those relays for good, and nobody heard.

**Cause.** Nothing checked the role of a stored ID, and a relay accepts any person.

**Fix.** A gateway replaces such an ID with an unused one, in each join and at once in the directory. The class then recovers as from a deleted core.

**Open.** Without a spare, the class keeps that ID, so its waiting students connect to all their relays, as an independent, model-run test found (`TestClassDropsADeletedCoreWithoutASpare`).
Emptying the position was not tried: nothing fills it again, so one gateway with an outdated cluster file would cost the class a core for good.

**Test.** `TestFaultTeacherJoinsAClassWhoseStoredCoreIsARelay`.
