# K131: Students never found a relay that was added after their last renewal

**Found by** an independent, model-run test of cores and relays. With one relay, a second enrolled, and the first died. No student heard anything 90 s later.
In another run, each of 20 students made 126 handshakes in 30 s with a relay that had restarted under a new ID.

**Causes.** Only a serving node renewed a client's relays, and a gateway told an unserved client only the addresses of the nodes that it knew. A relay named a departed
relay as a lead for being unreachable. A dial backed off only if its handshake had completed.

**Fix.** `POST /v1/ticket-status` also returns six relays: the live ones first, and one at random, because the gateway's view can be wrong. A client takes them only while it reaches no core,
since each relay that viewers dial must carry their class. A departed relay is no lead. Every failed dial backs off, counted from its start, so that a dial which has timed out
waits no longer than before.

**Cost.** A client asks after 3 to 8 s, and then every 10 to 60 s. After a refused connection, the next dial can take 2.2 s instead of 0.2 s.

**Tests.** `TestStudentFindsARelayThatEnrolsAfterAllOthersHaveDied`, `TestLiveSampleStartsWithALiveRelayAndReachesEveryRelay`, `TestOnlyAnUnreachableRelayThatIsStillAMemberIsALead`
and `TestDialsThatFailAtOnceBackOffAndThoseThatTimeOutDoNot`.

## The checker's excuse

T19 counted only paths through the relays of the join reply, and none through a relay that a fleet step had enrolled. It now counts every relay, and an enrolled one from 10 s after its step
while a core is free of faults. Simulated clients and the load generator's ask a gateway for relays, as real ones do (`TestPathMayPassAnEnrolledRelay`, `TestViewersFindARelayThatTheirJoinDidNotList`).

That showed a miss: a viewer who had lost all of its relays asked only after 3 to 8 s, against T19's 3 s.

## Asking within T19

A failover of the cores must send nobody to the gateways, but it does not silence the relays. So a viewer now also asks once after 1.5 to 1.9 s without a datagram
from any node, unless a dial is being answered. By then the gateway has missed the dead relays' reports. In `only-an-unlisted-relay-lives.yaml`, 16 of 64 viewers missed the limit before, and none of 256 does now (simulated).

A relay's renewal then replaced the gateway's list before the viewer had tried it (`slow-search-after-restarts.yaml`). An unserved viewer now keeps up to 24 candidates.
In 40 seeds of that file, 7 of 280 viewers missed T19 before and 6 do now; those that were traced are the open case below.

**Cost.** An outage of a viewer's own link, or of a carrier, causes one request from 1.5 s on, where it took 3 to 8 s.

**Tests.** That file in `TestRegressionScenarios`, and `TestViewerAsksAGatewayEarlyOnlyIfNoNodeAnswers`.

**Still open.** Relays that answer but reach no core look like dead cores. Their viewers still ask after 3 to 8 s, because a whole class would otherwise reach the gateways just as those
replace its cores. The six relays of an answer can also all be cut off: in `only-an-unlisted-relay-reaches-a-core.yaml` (`TestKnownMisses`), 8 of 32 viewers missed the limit, one for the whole partition of 20 s.

Asking after 1.5 s without a heartbeat lowered those misses from 32 to 13 of 128 viewers. It was not kept, because every slow failover of the cores would send a whole class to the gateways.
The longest waits there overstate the real ones: a simulated gateway gets load reports through a partition, so it does not list the one reachable relay first.

## A single early request (open)

**Found by** swarm seed 5292 at intensity 5. Nearly all relays are paused while the viewers' uplinks are out. An isolated viewer asked once early, once after 3 to 8 s, and then not for 10 s, so two had no audio for 5 s beside a live path.

**Tried.** While no node answers, a viewer asks again after 1.5 s, or a third of the time since it lost the class. The seed's T19 rows then pass. But an outage of 35 s causes 14 requests,
where `TestOutagesCauseFewChecksOfTheTicketAndEndNoSession` allows 5, so it was undone. Five requests at doubling intervals would leave a relay that enrolls later unfound for 27 s.
