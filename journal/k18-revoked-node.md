# A revoked relay kept getting the class

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A relay's entry was deleted, and every other node reloaded. 70 s later the relay still forwarded audio and strokes.

**Cause.** Media connections checked membership only in the handshake.

**Fix.** A connection between nodes keeps its peer's fingerprint, and the sweep for idle connections compares it with the cluster
file, in both directions. Closing connections in the reload itself was rejected: it would miss a handshake that was verified before the reload
and completes after it.

An independent, model-run test then found that a revoked gateway kept its WHEP feeds, which use people's tickets. Such a ticket now names its
gateway, and ends with that entry (`TestProxiedConnectionOfARevokedGatewayCloses`).

A model-run reading found that a relay, which holds the ticket key, can forge people's tickets and tokens. Such a connection outlived even the key's retirement,
because every open connection was renewed with the new key. No node can tell it from a real one. So a reload that removes the key *in use* now ends every person's
connection and every WHIP and WHEP session, and renews none. A rotation in three reloads never removes that key, and still closes nothing.
A first version only closed the connections, and an independent, model-run test showed clients waiting for ever. Nodes now send `DismissalRevoked` 2 s earlier.
Another such test showed that one standby, which had missed the reload after `key use`, thereby ended the teacher's session. A client now ends only if no node
serves it for 5 s after that notice (`TestRevocationEndsASessionOnlyIfNoNodeServesIt`). The people on such a node fail over.
Signing tickets by their issuer was rejected: the signature does not fit in an ICE username, and relays must be able to renew any ticket.

Another test of the operator's tools showed that a teacher went on sending audio to a revoked core, if the cluster had no spare. Only nodes closed connections.
A notice lists such a core without an address, and a client now drops it until another node gives one. It does not drop its primary, so a modified core
that forges heartbeats keeps a teacher until that teacher joins again. Dropping it would not help: a client trusts every node alike, so that core could
revoke the others first. No notice lists a core that has already been replaced. `TestTeacherClosesARevokedCoreThatRanksBest` is expected to fail.

**Open.** A client that has no connection at the key's replacement gets no notice, and waits as in an outage. A node cannot sign its refusal of a ticket that it cannot open,
so the client would have to ask a gateway. That was not tried. And a node that has not loaded an added core cannot tell it from a deleted one, so it reports it as revoked.

**Cost.** Two map lookups a second for each connection between nodes. After a revocation the operator must replace the key, and everybody must join again.
A node that misses the reload of `key use` closes its people's connections at that of `key retire`.

**Tests.** `TestConnectionToARevokedNodeCloses`, `TestTeacherDisconnectsFromARevokedCore`, `TestReplacingTheTicketKeyEndsEveryAdmissionOfTheOldOne`.

**Forgetting a mistaken revocation also forgets a true one,** as an independent, model-run test of that fix found. A client moves to nodes that still have the old key,
and waits without a dismissal once they restart with the new one. The fix stays, because without it a missed reload in a routine rotation can end a teacher's
session. `TestRevocationEndsASessionWhoseLastNodesRestartWithTheNewKey` is expected to fail.
