# K119: offline, a link played the wrong lesson, and a course's link played none

**Found by** independent, model-run tests of the pages, of the clients and of plain use.

**How it showed.** With two downloads of one class name, Monday's link played Tuesday's lesson, and Monday's could be neither played
nor removed. A course's link showed only an error, offline and after its expiry.

**Cause.** A token names no lesson, and `DownloadStore.readManifest` guessed the newest download. A course's link looked for downloads
only after a gateway had named a class.

**Fix.** The manifest has the class's `course` and `start`. `DownloadStore.listManifests` returns the downloads that a link covers. A
link plays the only one, or lists several with their dates. A first version also listed a course's only download, which cost a tap.
The list is in the player's bundle, which every browser with a download has stored. A 403 now removes a download only if the check without a token
confirms it, because a link of another course is refused too.

**Limit.** A download of an earlier version has no course and no date, so every course's link of that person lists it.

**Test.** `web/test/download-list.test.ts`.
