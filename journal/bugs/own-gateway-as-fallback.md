# End class never tried the page's own gateway after a hedged join

**Found by** an independent, model-run test of the pages, in which the gateway that had answered the join stopped.

**Cause.** That gateway replaced the page's own, which the list of fallbacks omitted.

**Fix.** The list starts with the page's own gateway.

**Test.** `web/test/gateways.test.ts`.
