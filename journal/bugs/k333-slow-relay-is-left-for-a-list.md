# K333: Students left a slow relay for a full relay's list

**Found by** an independent, model-run test of [K313](k313-cut-off-relay-keeps-students.md)'s fix on real processes.

**How it showed.** A relay's links to the cores had 700 ms of delay for 20 s, and the other relays were full. All 12 of its students moved into their lists, and heard 4 to 8% of that time. Before K313's fix they moved too, by chance.

**Cause.** `isPrimaryCutOff` took `isStale` and `isDown` for a lack of a path. A path that is only slow has those defects too, although its audio plays.

**Fix.** A primary that delivers is cut off only once its silence, its lag behind the challenger or its `TeacherAge` reaches `wire.MaxAudioAge`. In the original script, all 12 students stayed and heard 99% within 1 s.

**Cost.** A served student leaves a cut-off relay for a full one up to 0.8 s later.

**A defect of that fix,** found by a model-run review. `TeacherAge` omits `wire.TransitAllowance`, so a path with 1.0 to 1.3 s of delay passed for playable. `getPathDelay` now adds it.

**A student who already waited** did not move to such a slow relay. While the primary is full, the delay of a relay with room is now no defect, if it is at most 750 ms and has lasted for a second.
That second rules out a path that has just lost the teacher. No other child's ranks change. In `classtest`, a waiting student moves 4 s after the delay has fallen from 1.2 s to 700 ms, and then hears
every frame. This part did not run on real processes. The student gives up the position in the list.

**A lead.** In a first version of that test, the relay reconnected over the slow path after an outage. Its own viewers then played 80% of the frames, and 35% after 20 s. It was not traced.

**Tests.** `TestViewerLeavesASlowRelayForAFullOneOnlyIfItsAudioCannotPlay`, `TestWaitingViewerMovesToASlowRelayWhoseAudioCanPlay`, `TestWaitingViewerKeepsItsPositionWhileAFreeRelayLosesTheTeacher`
and `TestWaitingStudentHearsTheTeacherThroughASlowRelay`.

**Still open.** A path of 750 ms to 1 s plays, but a waiting student does not move to it. The test asserted that as right at 950 ms, until a model-run review. It now expects a failure at 900 ms, and no move at 1,100 ms.
