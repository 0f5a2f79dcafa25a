# K288: Wrong clocks on floor nodes advanced the session clock until its numbers wrapped

**Found by** an independent, model-run test of [K261's fix](k261-session-clock-after-a-reboot.md), which caused it. Two of three floor nodes twice had a clock of 1970 for 5 s, and a gateway restarted after each time.
A student who then joined again was dismissed as replaced.

**Cause.** The directory kept the highest lead of the session clock over the log's time, so slow floor nodes gave a lead of 57 years. Each new gateway added it to the corrected time. The numbers overflow after 142 years.

**Fix.** The lead falls again when a running gateway shows a lower one, and counts from the latest time that the entry can have. The directory also stores a reading each hour, and continues it by at most a week.

**Cost.** After an outage of over a week, a gateway without its disk depends on the cores for the newest session.

**Test.** `TestWrongClocksOfTheReplicasAdvanceTheSessionClockByABoundedTime`.

**A lead that was only read.** A core compares a session's time with the wall clock to tell an outdated log epoch. With a lead, no session looks outdated, and the higher epoch wins.
