# A rotation of the ticket key blocked uploads and End class

**Found by** independent, model-run tests of the pages and of recovery. The fix of K38 had caused it.

**Cause.** The ticket key signs `session_token`, and the page used no other token.

**Fix.** After status 401 the page repeats the request with the link's token.

**Open.** If the link has expired too, the teacher needs a new one. Renewing the token with the ticket was not attempted.

**Cost.** After a rotation, each request of an open page is sent twice.

**Test.** `web/test/teacher-session.test.ts`, with an expected failure for the open case.
