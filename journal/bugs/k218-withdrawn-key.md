# K218: a withdrawn key stayed valid while the JWK Set had no other signing key

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** The provider withdrew its only key and answered `{"keys":[]}`. New admin tokens with that key were accepted
without a limit.

**Cause.** `fetchKeys` took every reply without a signing key for an outage, and a test asserted that.

**Fix.** A reply with the list `keys` replaces the keys, even with none. Only a reply without that list is an outage. The health check
still fails only until the first signing key, because a failing check after a withdrawal would also stop the cluster's own tokens.

**Cost.** A provider that wrongly publishes an empty set locks its users out until it is repaired. The next token then causes a fetch.

**Test.** `TestSetWithoutSigningKeysWithdrawsEveryKey`.
