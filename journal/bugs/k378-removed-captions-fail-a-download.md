# K378: Removed captions made Download report a deleted recording

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** A restore removed the captions under an open player. Download then said that the recording had been deleted. Removing the captions through the API did the same.

**Cause.** The download listed its files from the old manifest, and took a file's 404 for the recording's.

**Fix.** After a refusal the download reads the manifest, and continues if that has changed.

**Test.** "A download omits captions that were removed" in `web/test/download-removal.test.ts`.
