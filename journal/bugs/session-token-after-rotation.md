# A rotation of the ticket key blocked uploads and End class

**Found by** independent, model-run tests of the pages and of recovery. The fix of K38 had caused it.

**Cause.** The ticket key signs `session_token`, and the page used no other token.

**First fix.** After status 401 the page repeats the request with the link's token. That fails once the link has expired too.

**Second fix.** Clients appended their newest ticket and its ICE password, and the gateway then took an unverified token's word. A model-run review of the manual
found that this broke three promises: an expired, forged or retired key's token was accepted, and a ticket served without its certificate.

**Fix.** Gateways verify every bearer token alike. A media node signs a new session token of 24 hours whenever it renews a teacher's or moderator's ticket.
Nodes do not know the class's name, so that token has only the ID, and each handler checks that the name in the path belongs to it. Nodes renew nothing for a
dismissed session, or after the key was replaced in one step.

**Rejected.** A client that refreshes its token at a gateway could miss the time between `use` and `retire`. A limit of 24 hours from the join would again
leave a connected teacher unable to end the class.

**Cost.** One more notice of about 300 bytes a minute for each teacher and moderator, and a field in the media protocol. Their requests about that class are accepted for
24 hours after the last renewal. A token that exceeds a notice is not renewed, which takes a user ID with over 50 characters that JSON escapes.

**Tests.** `web/test/teacher-session.test.ts`, `TestTeacherEndsTheClassAfterTheJoinTokenHasExpired`, `TestTicketExtendsNoSessionToken`, `TestRenewedSessionTokenServesOnlyItsRoleAndClass`.
