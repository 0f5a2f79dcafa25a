# A revoked relay kept getting the class

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A relay's entry was deleted, and every other node reloaded. 70 s later the relay still forwarded audio and strokes.

**Cause.** Media connections checked membership only in the handshake.

**Fix.** A connection between nodes keeps its peer's fingerprint, and the sweep for idle connections compares it with the cluster
file, in both directions. Closing connections in the reload itself was rejected: it would miss a handshake that was verified before the reload
and completes after it.

An independent, model-run test then found that a revoked gateway kept its WHEP feeds, which use people's tickets. Such a ticket now names its
gateway, and ends with that entry (`TestProxiedConnectionOfARevokedGatewayCloses`).

**Cost.** Two map lookups a second for each connection between nodes. A relay holds the ticket key, so whoever controls it can make
people's tickets until that key is retired, and a person's connection that is already open stays open.

**Test.** `TestConnectionToARevokedNodeCloses`.
