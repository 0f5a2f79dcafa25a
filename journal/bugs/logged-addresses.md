# An HTTPS gateway logged clients' addresses

**Found by** an independent, model-run test of the operator's tools, against the manual's list of personal data.

**Cause.** `net/http` names the peer in each error, such as an abandoned TLS handshake.

**Fix.** Addresses are removed from those messages. Discarding them would also hide panics.

**Cost.** The log no longer says who failed a handshake.

**Test.** `TestHTTPErrorLogHasNoAddress`.
