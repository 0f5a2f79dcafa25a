# K113: users' tokens exceeded their scope

**Found by** an independent, model-run test of the clients and the HTTP API, and by a reading of the manual's caveats.

**How it showed.** A token with the role `integration` and the claim `course` ended and deleted another course's class. A tablet's
session token ended the class, and a student's read the notes and the ranking, for 24 hours after the link's expiry. A WHEP request of
a course heard another course's class, if the name was reused while its body arrived. A token for a name opened every earlier class
with that name, of any course.

**Cause.** Each route was wrapped in its own guard, or had none. The guards compared the role, and ignored the kind of token and
any scope that the role does not use. A class was resolved by name once for the check, and again for the work.

**Fix.**

- `permissions` in `internal/gateway/permissions.go` lists the kinds of token for each route, and `newMux` applies it to every route. A
  route without a row refuses everybody. Floor control's `isPermitted` likewise no longer gives unlisted requests to the teacher.
- `Claims.validate` refuses `class` and `course` with a role that manages all classes, whoever has signed the token.
- A session token has the role that the join admitted, so a tablet's is no longer a teacher's.
- `checkClassScope` resolves the class once and pins its ID. For teachers and moderators it reads the directory, and not a cache.
- A token for a name covers the newest class with that name, and the earlier ones with the same `course`.
- WHIP and WHEP check the course of the class that they resolve after the body, and a feed joins its class by ID.
- The service worker gave a frame the stored page, with the `allowed_origins` of an earlier visit. A frame now gets the gateway's page,
  and the stored one only after a network failure. That costs an embedded page one round trip.

**Rejected.** Refusing the classes that ended before a token was issued would close every recording to a fresh link, and tokens
need not have `iat`. Answering 401 to a session token outside its routes would have made old clients fall back to the link's token,
but gateways delay 401 by address, which a whole school can share.

**Limits.** A token for a name cannot tell which course it was issued for, so an unexpired one follows the name to its next class.
Classes without a course count as one course. Students' reads share caches, so a name can denote its previous class for 2 s.

**Cost.** One or two more reads of the directory for a request of a teacher's or moderator's link.

**Tests.** `TestEveryTokenPermitsOnlyItsOperations`, `TestServedOperationsCheckTheirPermission`, `TestEveryRoleMakesOnlyItsRequests`,
`TestRoleOfAllClassesTakesNoScope`, `TestReusedNameOpensNoClassOfAnotherCourse`, `TestOfferReachesNoClassOfAnotherCourse` and
`web/test/embedding.test.ts`.
