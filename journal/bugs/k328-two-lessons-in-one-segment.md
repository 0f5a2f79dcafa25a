# K328: After a rollback, a recording mixed the audio of two lessons

**Found by** an independent, model-run test of [K301's fix](k301-audio-of-an-earlier-log-epoch.md), on real processes.

**How it showed.** A lesson was held while the recorders were down. A rollback dropped its placement, and it was held again. Each segment had the teacher's audio of both.

**Cause.** The second placement has another origin of class time. The gateway moved the first lesson's audio to the later log epoch by the numbers of its segments.

**Fix.** In one lesson, the later epoch's audio follows all of the earlier's. So nothing is moved to an epoch that has its own audio in or before that segment.

**Cost.** If a teacher speaks again in the segment of a forced recovery, the recovered audio plays before its strokes (`TestRecoveredAudioPlaysWithItsStrokesIfTheTeacherSpeaksRightAfterTheRecovery`, expected to fail).

**Limit.** A summary does not have its origin. If the second lesson's audio begins at a later class time than the first's ends, the first's audio can play over its silent start. An independent, model-run test showed that on real processes. K103 lists it,
and `TestRecoveredAudioStaysOutOfTheSilentStartOfARepeatedLesson` is expected to fail. Storing the origin would fix both, but changes the recordings' format and the cores' backlogs, and was not tried.

**Test.** `TestRecoveredAudioIsListedOnceAndJoinsNoOtherAudio`.
