# K308: A late recorder never got more than about 600 slides

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** Both recorders started after a lesson with 700 shown slides. They got 598, and the recording never became final.

**Cause.** A capture reads one slide in 100 ms, and gave up a minute after the end whatever its progress. The next capture started at the first slide again.

**Fix.** The minute counts from the last slide, as it does from the last file of events.

**Test.** `TestRecorderThatFirstRunsAfterTheEndGetsSlidesThatTakeOverAMinuteToRead`.
