# K40: tokens of a valid published key got 401

Found by an independent, model-run comparison of the code with its libraries' source.

**Cause.** `jwkset` drops a key whose optional `x5t` is not the digest that RFC 7517 asks for, and the gateway logged that at debug level.
`keyfunc` tries only the first key with a token's `kid`.

**Fix.** The certificate members are removed before a key is parsed, and an ignored key is a warning. `SkipAll` was rejected, because it also skips
the checks of the key itself. Every key with the token's ID and algorithm is tried. That leaves `keyfunc` without a job, so it is no dependency any more.

**Cost.** One signature check for each key that shares the ID.

**Test.** `TestEveryPublishedSigningKeyVerifiesTokens`.
