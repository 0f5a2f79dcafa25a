# K358: Students who heard nothing behind a slow relay counted as on time (narrowed)

**Found by** an independent, model-run test of the latest fixes, on real processes.

**How it showed.** Packets from the cores to the only usable relay were delayed by 1.2 s. Its students played none of the teacher's audio, but within 14 s the teacher's count said that all were on time.

**Cause.** The player counts a missed frame only when a later one plays. Otherwise a student was late only if no heartbeat arrived, and late ones kept arriving.

**Fix.** A student is also late while the newest heartbeat has arrived over 1 s after its class time. The cores send heartbeats whatever the teacher does, so a silent, muted or absent teacher makes nobody late.

**Still open.** Audio is older than the heartbeat beside it by the teacher's own delay. If only their sum exceeds the limit, the student gets timely heartbeats and no frame, just as from a closed microphone.
In virtual time that held for a relay's delays from 920 to 960 ms, and from 800 ms with audio that is published 135 ms late.
A full fix needs the teacher's newest capture time in the heartbeat, which changes the wire format, and was not tried.

**Rejected.** The first attempt used the heartbeat's present age, which adds the time since its arrival. That left a narrower range open, but lost heartbeats then count as delay, although lost audio is repaired.
It also made one case of `TestStudentsBehindOneLinkKeepTheTeachersAudio` fail, with 19,891 of 19,900 frames; how the changed reports cost frames was not traced.
A lower limit for the heartbeat's age would count students as late who hear everything, or would if the teacher spoke.

**Cost.** None measured. Behind a relay that is too slow for audio, students count as late also while the teacher is silent.

**Tests.** `TestStudentIsOnTimeOnlyIfTheRelaysPathLetsAudioPlay`, of which one case is expected to fail, and `TestAbsentTeacherMakesNoStudentLate`.
