# K342: The library loaded its files only from the gateway that it was imported from

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** With the manual's example, that gateway died or hung between the page's load and the tap. `joinClass` rejected at once, or after 60 s, although the fallback gateway was healthy.

**Cause.** The worker, the worklet and the module came only from `import.meta.url`, and the join request waits for them.

**Fix.** If the script's directory is one of the listed gateways, `joinClass` selects the source of these files with `selectGateway`, and asks that directory first. A copy on the academy's site and the built-in page load as before.

**A regression of that fix**, found by an independent, model-run test of the latest fixes: a fallback won the race once the script's healthy gateway took over 300 ms. The join then failed if the fallback ran another release, or the site's CSP
excluded its scripts. The selection also outlived the join, so a later `loadModule` asked a dead fallback. Now any reply of the script's gateway within 2 s selects it, a failed load from a fallback is repeated from the script's gateway, and `loadModule`
always uses that one. `library-source.test.ts` fails without the repetition. The 2 s and `loadModule` were checked only with the finder's scripts, which pass.

**Cost.** One request for `/v1/health` precedes the download when there are fallbacks, and a hung gateway delays the join by 2.3 s. A repeated load creates its AudioContext after the tap, so a browser can require `resumeAudio`.
If the script's gateway is dead and the fallback runs another release, the join fails as it did before K342.

**Limits.** The source is selected once for each `joinClass`. If it fails during the download, that call rejects and the next one selects again. `loadModule` knows no gateways, so a join still waits for a download that it began.

**Test.** "loads the library's files from a fallback" in `embedding.test.ts`, for a gateway that refuses connections and one that hangs. Both fail without the fix. The finder's script passes.

**Still open.** The failure during the download is a known issue, and "if its gateway fails during the download" in `embedding.test.ts` is expected to fail. No fix was attempted. It would have to repeat the loading of the worker,
the worklet and the module together, and tell a hung gateway from a slow link. No test covers the limit of `loadModule`.
