# K43: the teacher's page hung if the class ended while it reconnected

**Found by** an independent, model-run test of the pages in Chromium (W10).

**Symptom.** The page stayed on "Ending the class…", or on "Reconnecting…" after the away timeout.

**Cause.** It ignored the gateway's successful reply, and waited for an event from cores that had dropped the class.

**Fix.** That reply ends the page. A teacher's or moderator's page without a connection also asks the gateway every 5 s. Students do not,
because a whole audience loses its connections together.

**Cost.** That request.

**Test.** `web/test/class-end.test.ts`.
