# K372: A resumed download kept an erased voice

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** A student paused a download, a voice was erased, and one file request of the open player got 503. After Resume download, the download had 343 frames of that voice under `erased_voice_count: 1`, so no later check removed it.

**Cause.** A regression of [K366](k366-erased-voice-under-the-new-revision.md), after which a final manifest can be read again. Only the opening of a player compared the erasure counts, and the start of a download overwrote the stored manifest.

**Fix.** The only method that stores a manifest, `DownloadStore.startDownload`, first removes files with other counts, under a lock that excludes other tabs. Files are written through the cache object that it opened, so they cannot enter a later download. A file is discarded if the manifest changed during its request, and the download continues with the new manifest. A refreshed manifest with other counts removes the download at once.

**Cost.** A download needs the Web Locks API, which every supported browser has.

**Test.** The cases "keeps no file from before an erasure" of `web/test/download-removal.test.ts`.
