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
The first fix took a core without an address in a notice as revoked. That missed a replaced core, which no notice lists, and the client's primary. And a node that had not
loaded an added core reported it as revoked. A notice now lists the revoked nodes: the issued IDs that the cluster file lacks. `export` includes `last-node-id`, so that a
restarted node knows those too. A client disconnects them, its primary included, until a notice gives them an address.

**A client that got no notice of the key's replacement waited for ever,** as two independent, model-run tests found. It had been offline, or its last nodes had restarted.
A node cannot sign its refusal of a ticket that it cannot open. So a client asks a gateway once its heartbeats have shown neither a quorum nor, for a viewer, a teacher for 3 s.
A revoked node shows no quorum. A publisher also asks after any notice of a revocation, because a modified core can forge heartbeats. A refusal ends a session without heartbeats
at once, and any other after 90 s, in which a routine rotation renews the ticket.
An independent, model-run test found a regression of that: a gateway that had missed `key add` ended sessions of the new key. Sending the join's ticket too had covered only earlier
joins. A gateway now refuses only a key that it has had: it remembers that key, or it admitted the session before a restart. Otherwise the client asks the next
(`TestGatewayRefusesOnlyATicketWhoseKeyItHasHad`). The key file now [lists the retired keys](k18-retired-keys.md) too.

A client from `client.Connect` asked no gateway. It now asks its `FallbackGatewayURLs`, or else up to three gateways with a `public_url`, which the join reply lists.
Calling its `requestJoin` again was rejected: callers expect one call, and the token may have expired.

**Open.** Without a gateway the client still waits (`TestRevocationByRestartEndsASessionWithoutAGateway`). Ending it after a timeout would end every session in a long outage.

**Cost.** Two map lookups a second for each connection between nodes. After a revocation the operator must replace the key, and everybody must join again.
A node that misses the reload of `key use` closes its people's connections at that of `key retire`.
While a class has no cores, each viewer sends a gateway one request every 10 s, which slows to one a minute.

**Tests.** `TestConnectionToARevokedNodeCloses`, `TestTeacherDisconnectsFromARevokedCore`, `TestReplacingTheTicketKeyEndsEveryAdmissionOfTheOldOne`,
`TestFaultClientEndsAfterMissingTheReplacementOfTheTicketKey`, `participant/revoked_core_test.go`, `classtest/revocation_test.go`, `web/test/revocation.test.ts`.
