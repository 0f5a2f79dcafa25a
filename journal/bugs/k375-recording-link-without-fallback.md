# K375: A player from a recording's link had no fallback gateway (open in part)

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** A player from a course's list, or any link with `&recording=ID`, stopped at the end of its buffer when its gateway died.

**Cause.** `startPage` opened it without `addFallbackGateways`.

**Fix.** It now calls that.

**Test.** "The player of a recording's link falls back on another gateway" in `web/test/download-removal.test.ts`.

**Still open,** as an independent test of this fix found. A page from the service worker whose own gateway is already dead shows "The servers cannot be reached" while two others run. `fetchFallbackGatewayUrls` asks only that gateway, and stores nothing. No fix was tried: a stored list would send tokens to addresses that may have left the cluster. `web/test/download-check.test.ts` has the expected failure.
