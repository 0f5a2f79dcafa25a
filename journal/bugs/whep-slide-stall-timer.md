# A WHEP page waited 20 s for a stalled slide

**Found by** an independent, model-run test of earlier fixes. A download that stalled after its first bytes was repeated after 20 s, and before that fix after 10 s.

**Cause.** Progress was sampled every 10 s, so one early byte excused a whole interval.

**Fix.** The timeout runs from the last byte.

**Cost.** None.

**Test.** "a WHEP session fetches a slide again 10 s after its last byte" in `web/test/gateways.test.ts`.
