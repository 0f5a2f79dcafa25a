# A tab with another class kept the stamping state from being saved

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** A teacher had a later class open in a second tab. After a reload without a quorum, video and speakers stopped until it returned.

**Cause.** All classes shared one locked file.

**Fix.** Each class has its own file. A teacher's join deletes those that have not changed for 48 hours.

**Cost.** Up to 2 KB in the browser for each class.

**Test.** `web/test/reload-without-quorum.test.ts`.
