# K361: A caption after the recording's end lengthened the exported MP4

**Found by** an independent, model-run test of earlier fixes. It was a regression from [K123](k123-exports.md).

**How it showed.** A recording of 12 s with a cue at 10:00 was exported as a movie of 600 s.

**Cause.** The export writes the pause before a cue as one sample of the timed text track. ffmpeg copies whole each sample that starts before the output's end.

**Fix.** `addCaptions` drops the cues that start at or after the recording's end, and ends the others there at the latest. The stored captions are unchanged.

**Test.** `TestCaptionsDoNotLengthenTheExport`, which failed before the fix. `TestCaptionsKeepTheirTextsAndTimes` now writes the track with its pause of 40 minutes for a recording that is long enough.
