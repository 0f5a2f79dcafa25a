# K374: A download that another tab had removed was marked complete

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** A voice was erased during a download, and a second tab removed it. The first tab said "Downloaded", but had no manifest and lacked files. It did not play offline, and no check found the remaining files.

**Cause.** Each write opened the cache by name, which created it again, and `markComplete` verified nothing.

**Fix.** Writes use the cache object of [K372](k372-download-keeps-an-erased-voice.md), and `markComplete` requires the manifest and every file. After a removal the player reads the manifest: it starts again if that has changed, and otherwise reports the removal. Files that the bug has already left without a manifest stay until their recording is opened.

**Test.** "A download starts again after another tab has removed it" in `web/test/download-removal.test.ts`.
