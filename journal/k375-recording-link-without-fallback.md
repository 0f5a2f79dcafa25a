# K375: A player from a recording's link had no fallback gateway

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** A player from a course's list, or any link with `&recording=ID`, stopped at the end of its buffer when its gateway died.

**Cause.** `startPage` opened it without `addFallbackGateways`.

**Fix.** It now calls that.

**Test.** "The player of a recording's link falls back on another gateway" in `web/test/download-removal.test.ts`.
