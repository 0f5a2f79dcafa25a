# An upload waited for a frozen gateway for good

**Found by** an independent, model-run test of the pages, which stopped a gateway during a slide's upload. The healthy fallback was never tried.

**Cause.** Slide requests had no timeout.

**Fix.** While one is in progress, the library probes its gateway every 5 s, and fails the request when a probe has had no answer for 30 s. The page then repeats it
at another gateway. A timeout for the whole request would either have ended slow uploads, or have taken minutes.

A test of that fix started 70 uploads at once. The browser queued the probes behind them, and 54 were aborted. A session now sends one slide request at a time.

**Cost.** One health request for every 5 s of an upload.

**Test.** `web/test/gateways.test.ts`.

An independent, model-run test read that a queued upload ignored its abort signal until its turn, which `web/test/gateways.test.ts` reproduced.
It now rejects at once, and is never sent.
