# The WHEP page hung or lost its class, and pages ignored other gateways

Found by an independent, model-run test of the clients, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A page that waited in a hidden tab never joined | A hidden tab ignored every preference, also the first | It joins with sound, and adds video when shown |
| After the token's expiry, Data saver ended the sound under "Live" | The session was closed before the new offer | It plays until an offer is accepted. Offers go one at a time |
| WHEP, End class and uploads failed with the page's gateway | Only the join knew the others | Short reads are hedged. Offers, writes and downloads go to one gateway, selected by `/v1/health` |
| A path prefix of `gatewayUrl` was dropped | Paths were absolute | They are appended |
| A slide stayed missing after one failed fetch | Only a `board` event repeated it | It is repeated while its page is shown |
| After missing its class's end, the page showed that class's slides in the next one (a later such test) | It kept images by slide ID, which each class reuses | A new session discards them, and reads the title again |
| A stalled prefetch or fetch blocked its slide | Attempts waited for each other without a limit | Another starts beside it after 10 s, then 20 s and so on |

**Cost.** With several gateways, one more round trip before an offer or a write. With an expired token, Data saver cannot change the video, and the page says that the link has expired.
After a reconnection the shown slide is blank until it has loaded again.

**Tests.** `web/test/watcher.test.ts`, `web/test/gateways.test.ts`.

The first timeout for a stalled slide counted time alone, so a model-run test on 128 kbit/s saw a slide fetched three times, and the next one 18 s late. It now
runs only while no bytes arrive (`web/test/gateways.test.ts`).
