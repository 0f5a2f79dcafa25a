# K333: Students left a slow relay for a full relay's list

**Found by** an independent, model-run test of [K313](k313-cut-off-relay-keeps-students.md)'s fix on real processes.

**How it showed.** A relay's links to the cores had 700 ms of delay for 20 s, and the other relays were full. All 12 of its students moved into their lists, and heard 4 to 8% of that time. Before K313's fix they moved too, by chance.

**Cause.** `isPrimaryCutOff` took `isStale` and `isDown` for a lack of a path. A path that is only slow has those defects too, although its audio plays.

**Fix.** A primary that delivers is cut off only once its silence, its lag behind the challenger or its `TeacherAge` reaches `wire.MaxAudioAge`. In the original script, all 12 students stayed and heard 99% within 1 s.

**Cost.** A served student leaves a cut-off relay for a full one up to 0.8 s later.

**Still open.** The ranks are unchanged, so a student who already waits does not move to such a slow relay. No fix was tried: the ranks also decide every failover.

**Tests.** `TestViewerLeavesASlowRelayForAFullOneOnlyIfItsAudioCannotPlay`, and the expected failure `TestWaitingViewerMovesToASlowRelayWhoseAudioCanPlay`.
