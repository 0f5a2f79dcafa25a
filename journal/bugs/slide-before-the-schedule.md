# Students got a slide a day before the scheduled start

**Found by** an independent, model-run test of the fixes to requests and the class lifecycle.

**How it showed.** A creation got 503 but took effect. A slide was then uploaded, and a student who joined before any teacher received it.

**Cause.** Only the creation and a teacher's claim appended `EventSchedule`, without which nodes release page 0.

**Fix.** An upload, the only other source of content, carries the schedule too, and appends that event first.

**Cost.** One optional field of format 4.

**Test.** `TestSlideFollowsTheScheduleAfterAnInterruptedCreation`.
