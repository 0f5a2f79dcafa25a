# K233: A viewer who is cut off with the epoch's core keeps hearing a released speaker

An independent, model-run test of [K136](k136-speakers-without-a-quorum.md)'s fix cut off a speaker, a viewer and the crashed core that had stood in for the teacher. The teacher rejoined on the other side and released the speaker. After the core's restart, the viewer heard the speaker again, 20 s after the release.

The core renews the grants of its old epoch without a limit. A core that keeps running does the same, and that code is older than the fix. The manual promises 1.5 s.

It is open. The cut-off side cannot tell this from a lost quorum, in which the speakers are promised to stay on, so one of the two promises fails. Undoing the restart's seal was rejected, because it leaves the running core's case.

`TestReleasedSpeakerStopsForAViewerWhoIsCutOffWithTheEpochsCore` is expected to fail in both cases.
