# K365: A recording that was only in the recorders' memory was called ready

**Found** by an independent, model-run test of the recording fixes, on real processes.

**How it showed.** Both recorders' disks filled during a class, and `recording.ready` followed its end. A restart of the recorders then lost 17.6 s of a speaker's voice. By the code, a restart after 15 minutes
would also have lost the events, which floor control releases after that milestone, and the recorders would not have captured the class again. That was not run.

**Cause.** A recorder's summaries include its queued objects, and the gateway called every final timeline ready.

**Fix.** A reply with summaries says whether the recorder has an object of the class that is in neither its store nor its spool. While one does, the recording is not ready. So floor control keeps the events, and a
restarted recorder captures the class again. The reply's new field is optional, within wire version 8.

**Cost.** One recorder with a full disk delays `recording.ready` and the release of the events until it has space or stops, even if the other has stored everything. `status` fails meanwhile.

**Unchanged.** The manifest's `is_final` does not depend on the flag, because each copy between recorders sets that for a moment. A restart still loses the voices and video that were only in memory, with a marked gap.
By the code, it also loses the teacher's audio once the cores have dropped it, 10 minutes after its first read.

**Tests.** `TestSummariesReportObjectsThatAreOnlyInMemory`, and the case "unstored objects" of `TestEventsAreReleasedOnlyAfterTheRecordingIsReady`.

**Later fix.** The flag now counts only the objects that the recorder has captured itself. A copy from a peer is in that peer's store, so it no longer sets the flag, and `is_final` depends on it (`TestManifestIsNotFinalWhileARecorderHasAPartOnlyInMemory`).
