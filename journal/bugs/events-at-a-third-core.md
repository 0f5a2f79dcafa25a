# A teacher's acknowledged strokes appeared on no board during a partition

**Found by** the swarm (seed 81000096, `--intensity 5`). It was first taken for [two waiting devices](k41-session-numbers.md).

**How it showed.** Two cores and all of the class's relays were cut off from the quorum, and the teacher stayed with them. Its strokes committed through
the third core. Neither the teacher nor a viewer got them until the partition ended, and the video waited for them.

**Cause.** The teacher took events only from its primary and standby cores, which were both cut off. And a cut-off core asked the teacher for events only if the
teacher's last subscription showed it to be ahead.

**Fix.** While its primary has no quorum, the teacher also subscribes at the core that takes its requests. A cut-off core keeps its transfer from the teacher
active, unless a relay has the events.

**Cost.** In that state, the teacher gets a further copy of the speakers' audio.

**Tests.** `TestTeacherAtCutOffCoresPassesOnTheEventsOfTheThird`, and `events-only-at-third-core.yaml` in `TestRegressionScenarios`.
