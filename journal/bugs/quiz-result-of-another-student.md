# A second student on a device was told of a late answer

**Found by** an independent, model-run reading of the clients, and shown by the test below.

**Cause.** The stored mark of an answered quiz named no user.

**Fix.** It does.

**Cost.** None.

**Test.** `web/test/pending-actions.test.ts`. Its first version passed without the fix, because each test person has an origin, and so a storage, of its own.
