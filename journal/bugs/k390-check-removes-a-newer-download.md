# K390: A check removed a newer, valid download

**Found** by an independent, model-run test of the download fixes, on real processes with Chromium.

**How it showed.** With 12 other downloads and 600 ms of latency, a student downloaded a recording again after an erasure. The new copy was removed 4.5 s after its completion.

**Cause.** A regression of [K373](k373-deleted-download-survives-a-visit.md). The check at a page's load reads all manifests, asks about one at a time, and removed whatever was then stored under the ID.

**Fix.** `removeIfUnchanged` compares the stored manifest with the checked one, under the lock of `startDownload`. If they differ, the new one is checked in turn, so a revoked replacement is removed too.

**Test.** "A download that replaces the checked one" in `web/test/download-check.test.ts`.
