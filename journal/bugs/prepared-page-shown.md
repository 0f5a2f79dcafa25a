# Delete page showed a page that the teacher had only prepared

**Found by** an independent, model-run test of the pages. The teacher checked a solution on one device, started the class on another, and returned.

**Cause.** The stored list of shown pages was reset by the start's event, which that browser never received.

**Fix.** No page enters the list before the class has started.

**Cost.** None.

**Test.** `web/test/prepared-pages.test.ts`.
