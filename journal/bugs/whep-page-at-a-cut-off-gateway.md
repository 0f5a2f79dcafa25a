# A WHEP page stayed with a gateway that had lost the class

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** The page's gateway was cut off from every relay and core. The page showed "Reconnecting…" indefinitely, although its fallback gateway served the class.

**Cause.** The page made a new offer only after its session had ended.

**Fix.** After 4 to 12 s of `unreachable`, the page makes an offer at the following gateways, and keeps its session unless one accepts. The delay doubles up to about a minute.
Ending the session at the gateway was rejected: a stock player, or a page whose link has expired, would then not return after an outage of the cores.
A page that has lost its session and whose link has expired now says so on the last screen. It used to promise a reconnection.

**Cost.** While no gateway reaches a class, its WHEP pages change gateways at those intervals. Stock players and `watchClass` itself do not move.

**Test.** `web/test/watcher-failover.test.ts`.
