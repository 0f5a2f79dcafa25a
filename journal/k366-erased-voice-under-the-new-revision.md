# K366: Another gateway served an erased voice under the new revision

**Found** by an independent, model-run test of the recording fixes, on real processes, in 6 of 6 erasures.

**How it showed.** A voice was erased at one gateway, whose manifest then had the new `revision`. For 2 s, another gateway answered `files/...?revision=NEW` with all frames of that voice. A proxy or a download
could keep such a file as the new one.

**Cause.** `getRecordingFile` ignored `revision`, and used the cached record of the class.

**Fix.** If `revision` exceeds the record's, the request waits until the cached record has expired, and looks again. If it still does, the answer is 503. An invented revision thus causes no additional read of the
directory, and cannot put today's file into a proxy under a future URL.

**Cost.** Such a request takes 2.2 s. If a restore lowers the revision, an open player gets 503 until it reads the manifest again.

**Test.** `TestFileIsNeverOlderThanItsRequestedRevision`.
