# K386: Each short outage restarted the grace period of an absent teacher

**Found by** a run of all browser tests in which every process was stopped for 0.5 s about every 8 s. `notices.test.ts` failed in four of four such runs.

**How it showed.** A speaker was still on stage 60 s after the teacher had left, although the manual says 30 s.

**Cause.** A core forgot the absence whenever it lacked a quorum, which a stall of 0.5 s is enough for. With such a stall every 30 s, no core ever released the speakers.
The first guess, the core's detection of its own pause, was wrong: that needs 1 s.

**Fix.** The absence counts the time with a quorum, as a speaker's silence does. No core releases in the 2 s after an outage, so that a teacher who has returned meanwhile gets the epoch first.

**Cost.** After an outage, a teacher has the rest of the 30 s to return, and no longer all of them. Outages that are under 2 s apart still postpone the release.

**Tests.** `TestShortOutagesDoNotRestartTheTeachersGracePeriod` fails without the fix, and `TestTeacherWhoReturnsInAnOutageAtTheEndOfTheGracePeriodKeepsTheStage` without the 2 s.
