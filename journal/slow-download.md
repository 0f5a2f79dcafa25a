# The page gave up on a download after five minutes

**Found by** an independent, model-run test of the pages: a board of 45 MB at a steady 1 Mbit/s ended in "The servers cannot be reached".

**Cause.** One timeout covered the request and its whole body.

**Fix.** The timeout restarts with each chunk.

**Cost.** None. **Test.** `web/test/download.test.ts`.
