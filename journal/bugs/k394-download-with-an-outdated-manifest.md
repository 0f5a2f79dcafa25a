# K394: A download from a player that preceded an erasure was removed at the next load

**Found** by an independent, model-run test of the download fixes, on real processes with Chromium.

**How it showed.** A player was opened, a voice was erased, and the student tapped Download. The page said "Downloaded", and the next load of any page removed the download.

**Cause.** The player does not refresh a final manifest, so the download stored the old erasure counts, and requested files under the old revision.

**Fix.** A download first reads the manifest again. The erasure's revision is in each file's URL, so the HTTP cache's older files do not match, and stored files with other counts are removed. If no gateway answers that request, the download has the old counts, and the next check still removes it.

**Cost.** One request at the start of a download.

**Test.** "A player that was opened before an erasure" in `web/test/download-check.test.ts`. Two cases of `web/test/download-removal.test.ts` now fail that request, so that they still reach the file requests with an outdated manifest.

**A later independent test** showed both of these three times on real processes.

- *Open:* if the tap falls into 1.5 s without a network, the manifest is not read again. The download then has the old counts, and by its size the erased voice from the HTTP cache. An expected failure shows it.
- *A regression:* with a gap and a dead recorder, the fresh manifest is not final, and the tap did nothing. It now shows an error. Before this fix, the download waited for the recorder. The script was not run again.
