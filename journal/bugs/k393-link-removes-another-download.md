# K393: A link with another class's recording ID removed that download

**Found** by an independent, model-run test of the download fixes, on real processes with Chromium.

**How it showed.** A link for class `a` with `&recording=` and the ID of class `b` removed the valid download of `b`.

**Cause.** `refreshManifest` removed the download after `not_found`. That answer is about the pair of name and ID, while a download is stored under the ID alone.

**Fix.** If the stored manifest has another class name than the link, the download is checked under its own name. With the same name, it is still removed at once.

**Test.** "not_found for the class name" in `web/test/download-check.test.ts`.
