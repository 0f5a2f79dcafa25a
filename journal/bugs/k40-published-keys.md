# K40: tokens of a valid published key got 401

Found by an independent, model-run comparison of the code with its libraries' source.

**Cause.** `jwkset` drops a key whose optional `x5t` is not the digest that RFC 7517 asks for, and the gateway logged that at debug level.
`keyfunc` tries only the first key with a token's `kid`.

**Fix.** The certificate members are removed before a key is parsed, and an ignored key is a warning. `SkipAll` was rejected, because it also skips
the checks of the key itself. Every key with the token's ID and algorithm is tried. That leaves `keyfunc` without a job, so it is no dependency any more.

A later independent, model-run test of the clients found two relatives. A change of `tokens.issuer` during the sign-in's outage discarded the keys,
which now stay while the URL does. A token without a `kid` caused no fetch after a rotation, and now every token that no key verifies does.

**Cost.** One signature check for each key that shares the ID. A token with a wrong signature waits for the next fetch, about a second.

**Tests.** `TestEveryPublishedSigningKeyVerifiesTokens`, `TestChangeOfIssuerKeepsTheKeysDuringAnOutage`, `TestNewKeyIsFetchedWithoutANewKeyID`.
