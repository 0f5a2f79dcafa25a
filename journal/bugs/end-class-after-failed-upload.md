# End class dropped the slides for which it waited

**Found by** an independent, model-run test of the fix of K38.

**Cause.** A failed upload empties the queue, which End class took for "saved". The last screen then replaced the report.

**Fix.** If a slide is reported as missing or damaged after the tap on End class, the class goes on and the page says why.

**Test.** `web/test/teacher-session.test.ts`.
