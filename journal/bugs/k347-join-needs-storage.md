# K347: Nobody could join an embedded page where Firefox refuses it storage

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** With all cross-site cookies blocked, each join in another site's iframe failed with "Something went wrong".

**Cause.** `new BroadcastChannel` throws there. The channel only tells other tabs of a newer session sooner than the relays do.

**Fix.** A session goes on without the channel. The page's first script also survives a refused `navigator.serviceWorker`. The other uses of local, session, cache and file storage already caught a refusal, or run only for a download that the student requests.

**Cost.** None.

**Test.** "joins in a browser that refuses the iframe all storage" in `embedding.test.ts` fails without the fix. The finder's script passes in Firefox.
