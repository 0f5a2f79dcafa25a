# K205: a gateway with a fast clock dismissed a class

**Found by** an independent, model-run test of the core. With one gateway 13 hours fast, a restart of the cores ended the teacher's and the students' sessions as revoked.

**Cause.** Each node issued and checked tickets by its own wall clock. A client that reaches no node asks one gateway about its ticket, and believes a refusal.

**Fix.** The directory returns its replicas' agreed time with each read of the membership, and gateways pass it to the nodes every second. A node whose clock differs from that by over a minute
dates tickets and members' certificates by the agreed time, which it continues on its monotonic clock. `status` names that node. A gateway that has not learned the time since its start
calls no ticket expired, and answers 503. This also fixes [K206](k206-slow-relay-expires-tickets.md) and [K212](k212-expired-renewal.md).

Tokens stay on the gateway's own clock, because the academy's sign-in dates them. A wrong time in floor control would otherwise refuse every join, or accept expired tokens.
Session tokens are the exception, because media nodes renew them by the agreed time. A later review found that gateways issued and checked them by their own clocks, so one that was
a day off refused valid ones or accepted expired ones (`TestOnlySessionTokensFollowTheAgreedTime`).

**Limit.** By the code, a step of a majority of the directory's clocks beyond a ticket's remaining lifetime expires it on every node, and a client that reconnects before its next renewal must join again.
A node cannot tell that from the correction of a slow majority, and accepting a ticket by the earlier of two clocks would let one slow machine admit expired ones. It was not run.

**Cost.** A few bytes in each reply. A node that restarts without a quorum uses its own clock until the quorum returns.

**Test.** `TestGatewayDeclaresATicketExpiredOnlyByTheAgreedTime`.
