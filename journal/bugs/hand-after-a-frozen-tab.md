# A tab that had been frozen showed a lowered hand as raised

**Found by** an independent, model-run test of the pages in Chromium, in 3 of 6 tabs that were frozen for a minute.

**Cause.** The page read its hand again only after it had noticed a lost connection. A frozen one can reconnect without noticing.

**Fix.** It also reads the hand after 5 s without a status.

**Cost.** One read for each such tab with a raised hand.

**Test.** `web/test/own-hand.test.ts`.
