# A gateway without the sign-in's keys was healthy

**Found by** an independent, model-run test of the Go client.

**Symptom.** A gateway restarted while the JWK Set was unreachable. It answered health with 200, so the Go client sent it `SetSlide` and `EndClass`, which failed despite a working fallback.

**Cause.** Health considered only the class directory.

**Fix.** It also answers 503 until a key has been fetched.

**Cost.** If every gateway restarts in such an outage, a load balancer has none left, also for the cluster's own tokens.

**Test.** `TestHealthFailsWhileTheGatewayAdmitsNobody`.

**A regression.** The next such test failed one request at a gateway's start. The 503 kept away the tokens that cause a fetch, so it lasted a minute, and clients fell back to a dead gateway.
A gateway without keys now fetches every second, and logs each failure (`TestFailedFirstFetchIsRetriedWithoutAToken`). If none is healthy, clients prefer one that answers
(`TestSelectGatewayPrefersOneThatAnswersToADeadOne`, `web/test/gateways.test.ts`).
