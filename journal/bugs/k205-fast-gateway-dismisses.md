# K205: a gateway with a fast clock dismissed a class

**Found by** an independent, model-run test of the core. With one gateway 13 hours fast, a restart of the cores ended the teacher's and the students' sessions as revoked.

**Cause.** Each node issued and checked tickets by its own wall clock. A client that reaches no node asks one gateway about its ticket, and believes a refusal.

**Fix.** The directory returns its replicas' agreed time with each read of the membership, and gateways pass it to the nodes every second. A node whose clock differs from that by over a minute
dates tickets and members' certificates by the agreed time, which it continues on its monotonic clock. `status` names that node. A gateway that has not learned the time since its start
calls no ticket expired, and answers 503. This also fixes [K206](k206-slow-relay-expires-tickets.md) and [K212](k212-expired-renewal.md).

Tokens stay on the gateway's own clock, because the academy's sign-in dates them. A wrong time in floor control would otherwise refuse every join, or accept expired tokens.
Session tokens are the exception, because media nodes renew them by the agreed time. A later review found that gateways issued and checked them by their own clocks, so one that was
a day off refused valid ones or accepted expired ones (`TestOnlySessionTokensFollowTheAgreedTime`).

**Limit.** Wrong clocks on a majority of the directory's replicas are [K270](k270-wrong-majority-of-clocks.md).

**Cost.** A few bytes in each reply. A node that restarts without a quorum uses its own clock until the quorum returns.

**Test.** `TestGatewayDeclaresATicketExpiredOnlyByTheAgreedTime`.
