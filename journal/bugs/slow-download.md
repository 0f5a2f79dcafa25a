# The page gave up on a download after five minutes

**Found by** an independent, model-run test of the pages: a board of 45 MB at a steady 1 Mbit/s ended in "The servers cannot be reached".

**Cause.** One timeout covered the request and its whole body.

**Fix.** The timeout restarts with each chunk.

**Cost.** None. **Test.** `web/test/download.test.ts`.

**A frozen gateway.** The same test noted that a download from a gateway that freezes still waited those five minutes. The wait for each chunk now probes the gateway as an upload
does, and fails after 35 s. The next attempt selects another gateway. Probes of the whole download would abort a slow one, behind whose data they can wait.
