# K301: After a forced recovery, recorders did not fetch the audio from before it

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** The recorders were down for 20 s, in which floor control needed `force-recovery`. The recording lacked 762 of 1,273 frames that a viewer had played, although the cores had them.

**Cause.** A core keeps one backlog for each log epoch, and a capture asked only for the class's current one.

**Fix.** A core's reply names the earlier epochs in which it has frames of the class. The capture reads those too, and stores them under their own epoch, where they merge with what was recorded then.
The gap stays marked, because video and voices are missing.

**A first version** played that audio over an empty board, and its strokes afterward, because a recorder reads events only in the current epoch. An independent, model-run test of the fix found that. A gateway now lists
an epoch's last segments that have only audio under the epoch with their events. Storing the audio there instead would double what a recorder that was running already has.

A segment that the earlier epoch has with events stays there, and was then played again in silence. The later epoch now omits its leading segments that have only events of such a time. Strokes that only those have appear at once with the next segment,
so the tester's script, which expects an event for each, still reports one (`TestRecoveredAudioIsListedOnceAndJoinsNoOtherAudio`).
K103 lists that, and `TestStrokesOfTheSegmentInWhichRecordersStoppedPlayWithRecoveredAudio` is expected to fail. A fix would merge two epochs' events in one file, and was not tried.

**Tests.** `TestRecoveredAudioOfAnEarlierLogEpochPlaysWithItsEvents`, `TestCaptureReadsTheBacklogOfAnEarlierLogEpoch` and `TestBacklogReplyNamesTheEarlierLogEpochsOfItsClass`.
