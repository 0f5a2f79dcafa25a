# An unanswered Open quiz was not shown as pending

**Found by** an independent, model-run reading of the clients, and shown by the test below.

**Symptom.** After Cancel or a reload, nothing told the teacher that the quiz might still open.

**Cause.** The request bypassed the list of actions.

**Fix.** It is listed, and the next page names it. Cancel still cannot recall it.

**Cost.** None.

**Test.** `web/test/pending-actions.test.ts`.
