# K366: Another gateway served an erased voice under the new revision

**Found** by an independent, model-run test of the recording fixes, on real processes, in 6 of 6 erasures.

**How it showed.** A voice was erased at one gateway, whose manifest then had the new `revision`. For 2 s, another gateway answered `files/...?revision=NEW` with all frames of that voice. A proxy or a download
could keep such a file as the new one.

**Cause.** `getRecordingFile` ignored `revision`, and used the cached record of the class.

**Fix.** If `revision` exceeds the record's, the request waits until the cached record has expired, and looks again. If it still does, the answer is 503. An invented revision thus causes no additional read of the
directory, and cannot put today's file into a proxy under a future URL.

**Cost.** Such a request takes 2.2 s.

**A regression,** found by an independent test of this fix: after a restore had lowered the revision, an open player got 503 for good, because it never read a final manifest again. It now does after a 503 for a revised recording.
A case of `web/test/download-removal.test.ts` covers that. This change caused [K372](k372-download-keeps-an-erased-voice.md).

**Test.** `TestFileIsNeverOlderThanItsRequestedRevision`.
