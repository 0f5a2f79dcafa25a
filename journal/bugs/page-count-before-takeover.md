# A new session took an uploaded page for a free one

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** The cores were cut off from floor control, which a gateway still reached. An upload from a second browser replaced an acknowledged slide. After a reload, New page showed it to the class.

**Cause.** Uploads commit through a gateway, but the page counted pages by the events that cores deliver.

**Fix.** Uploads, New page and Delete page wait until the page has applied its own session's epoch. Every upload of an earlier session precedes that event, or is refused.
Storing the count in the browser would not cover another device, and a conditional upload would not cover New page.

**Cost.** A teacher who joins or reloads without a quorum can turn and write on pages, but adds and deletes none until it returns. A program that uploads during the session can still collide with it.

**Test.** `web/test/reload-without-quorum.test.ts`.
