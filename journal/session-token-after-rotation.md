# A rotation of the ticket key blocked uploads and End class

**Found by** independent, model-run tests of the pages and of recovery. The fix of K38 had caused it.

**Cause.** The ticket key signs `session_token`, and the page used no other token.

**First fix.** After status 401 the page repeats the request with the link's token. That fails once the link has expired too.

**Fix.** Clients append their newest ticket and its ICE password to the session token. If the token no longer verifies, the gateway takes the role, person and
class ID from the ticket, and checks the class's name in the directory. The password is needed because tickets travel in clear text. A retired key still
admits nobody, and nodes renew no ticket of a key that was replaced in one step.

**Rejected.** Media nodes could sign a new token with each renewal, but they do not know the class's name, and it would change the media protocol.
A client that refreshes its token at a gateway could miss the time between `use` and `retire`.

**Cost.** 280 bytes in each request. A teacher's or moderator's requests are accepted for up to 12 hours after the last connection, also beyond the token's 24 hours.

**Tests.** `web/test/teacher-session.test.ts`, `TestTeacherEndsTheClassAfterTheJoinTokenHasExpired`, `TestOnlyItsHoldersRenewedTicketExtendsASessionToken`.
