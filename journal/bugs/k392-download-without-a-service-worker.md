# K392: A download without a service worker does not open offline (open)

**Found** by an independent, model-run test of the download fixes, on real processes with Chromium.

**How it showed.** In a browser that had joined no class, the page's gateway was down at the tap on Download. The download completed, but offline the link gave `ERR_INTERNET_DISCONNECTED`, also after another online visit.

**Cause.** `downloadFiles` calls `storePage` once, and ignores its failure. `checkDownloads` does not register the service worker.

**Not fixed,** and no fix was tried. A second attempt at the completion still fails while that gateway is down. One at every page load would compete with a join for the link, which was not measured.

**Test.** An expected failure in `web/test/download-check.test.ts`.
