# The Go client kept using a dead HTTP/2 connection

Found by an independent, model-run test of the clients. After a NAT dropped one connection, six joins of 10 s each failed, because a timeout leaves an
HTTP/2 connection in the pool. Without an `HTTPClient`, each request now has its own connection. Pings would still fail one join, and can queue behind a slow upload.
The first fix set `Request.Close`, with which the early refusal of a large upload sometimes arrived as a connection reset.

A suspicion that `JoinAny` takes a proxy's 404 as final was wrong, as `TestJoinSkipsAProxyThatHasNoGateway` shows.

**Cost.** A handshake for each request. **Test.** `TestJoinDoesNotDependOnAnEarlierConnection`.
