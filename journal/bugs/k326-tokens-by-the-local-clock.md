# K326: `POST /v1/tokens` dated a token by the gateway's own clock

**Found by** an independent, model-run reading of the clock fixes. With a gateway 3 hours behind, a token for 10 minutes had expired for all other gateways. With one 3 hours ahead, it lasted 190 minutes.

**Fix.** The expiry counts from the agreed time, like that of a session token.

**Cost.** Gateways still [check a token by their own clocks](k205-fast-gateway-dismisses.md), so a fast one now refuses its own short tokens, as it does the sign-in's. Wrong clocks on most floor nodes misdate these tokens too.

**Test.** `TestIssuedTokenExpiresByTheAgreedTime`.
