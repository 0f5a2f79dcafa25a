# People ignored a search's text after 20 characters

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** A search for a whole ID listed other students first.

**Cause.** The panel cut the text to fit an earlier, lower limit of names.

**Fix.** It sends all of it, or says that it is too long. The limit is generated from the Go constant.

**Cost.** None.

**Test.** `web/test/user-ids.test.ts`.
