# A malformed `?id=` ended the newest class

**Found by** an independent, model-run test of the HTTP API. `DELETE` with `?id=` or `?id=5;` succeeded on a class with another ID.

**Cause.** An empty value counted as absent, and `URL.Query` drops malformed pairs.

**Fix.** An empty, repeated or malformed parameter gets 400, and so does an unknown one on a `PUT` or `DELETE`.
The same test saw a very long name give a token that no join accepted. A name is now cut before it is signed.

**Cost.** A caller must omit a parameter that it has no value for.

**Tests.** `TestMalformedClassIDEndsNoClass`, `TestTokenWithALongNameFitsAJoinRequest`.
