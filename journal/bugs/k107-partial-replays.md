# K107: Replays were served empty, and called ready too early

**Found by** independent, model-run tests of recordings, of outside services and of plain use.

| How it showed | Cause | Fix |
|---|---|---|
| While one recorder copied and the other paused, files had status 200 and a quarter of their frames, and were cached | `readObjects` discarded `isComplete` | The index lists a fingerprint of each object. A read that lacks a recorder must have them all, or gets 503 |
| `recording.ready` occurred when a third of the recording could be played | `IsFinal` came from the clock alone | While a recorder is silent, a recording with gaps is not final, and the segments at its gaps get 503 |
| An export lacked a speaker's last words | Voices were ordered by the text of their track's name, so grant 1200 preceded 950 | They are ordered by grant |
| The nginx example answered a file's request with status 200 and `{}` | After a failed check it repeated the check, and sent that response | It passes the request itself to a gateway, without the cache. It also no longer escapes a class's name twice, which refused names with spaces (K122) |

A request first waits up to 3 s for the silent recorder, because an export does not repeat a request. A proxy's 404 had the first symptom from another cause, in the recorder: see the entry of K102.

**Attempts.** Comparing frame counts with the index failed on video, which the index knows only by its objects' names. Refusing at every gap would have stalled a replay at each frame that the teacher's own link
had lost, whenever one recorder was down, so gaps of under a segment in the audio do not count. The first version of the test found a copy that was interrupted in its last missing segment, with coverage
but without video, and so without a gap. Recorders now copy a group's coverage last.

**Cost.** A summary grows by about 5 bytes an object. While one recorder is down, a replay waits at a real gap until it returns or leaves the cluster file.

**Tests.** `TestEveryFileIsWholeOrUnavailableWhileARecorderIsSilent` interrupts the copy after every object. `TestSlotsFramesAreInTheOrderOfTimeAcrossGrants`, `TestFileWaitsForARecorderThatStallsBriefly` and `web/test/nginx.test.ts`. Each failed before its fix.
