# K270: wrong clocks on most floor nodes deleted classes and ended sessions

**Found by** a model-run reading of [K205's fix](k205-fast-gateway-dismisses.md), and then shown on real processes whose own wall clocks were offset. Gateways, cores and relays had the right time.

| Floor nodes' clocks | How it showed | Cause | Fix |
|---|---|---|---|
| Three days behind while a class ran, then corrected | With `retention_days: 1`, the class was deleted within two minutes of its end | The retention counted from the end's wrong date, and all clocks agreed at the deletion | A retention also needs its duration in measured time, see below |
| Stepped 13 hours ahead | A teacher and a student who lost their connections 7 s later were dismissed as revoked | Their tickets had expired by the new time, and the next renewal was up to a minute away | A core or relay renews every ticket and session token within about 2 s of learning of a forward step |

Both cases pass with the fixes.

**Rejected.** The ending gateway's clock as a second opinion: in the manual's layout it shares a machine with a floor node. Accepting a ticket by the time before the step too:
a node whose virtual machine was paused sees the same step, and would admit tickets that have expired.

## The retention

**First fix, replaced.** After a backward step, each forward step postponed the classes that had ended since. That still deleted early if the clocks were slow from the first entry, fell behind by less than an outage at the same restart,
or were all ahead, including a gateway's. `TestNoErrorOfAllClocksExpiresAClassEarly` has those cases.

**Fix.** The directory samples its entries' time every 2 minutes, and sums each difference that is negative or exceeds 3 minutes. A class's retention is postponed by what that sum has gained since its end, so a step and its correction cancel.
The gateway's query also has the retention itself, because the clocks can be corrected between its reading and the entry.

**Why an outage cannot count.** A cluster that is off for a week has the same disks and clocks as one that restarts at once with every clock a week ahead. A restore of a backup that is a week old does too.
One rule must serve all three. A late deletion can be made up for with `class delete`, and an early one cannot be undone, so none counts.

**Cost.** Each time of over a minute without a gateway or a quorum can delay a deletion by its length and 2 minutes. A cluster that runs 12 hours a day keeps classes twice as long.
The directory's snapshot changes every 2 minutes, and format 9 has three optional fields.

**Precision.** A step of under 3 minutes can go unnoticed. The time before the upgrade to format 9 is taken from the wall clocks.

**Failed attempt: an end while the clocks are ahead.** Such a class outlasts its retention by the error, because a negative sum of steps counts as 0. Applying that sum to the end and the start made
`TestClassThatEndsWhileTheClocksAreAheadExpiresOnTime` pass, but deleted early in two other tests. In `TestStepsOfAMajoritysClocksExpireNoClassEarly` it was five days early. In `TestRepeatedCorrectionsOfSmallForwardStepsExpireNoClassEarly`
it was 43 minutes, because small forward steps go unnoticed and their correction does not. The first test is expected to fail.

## An offline client

A client that is offline from the step until its renewal must join again. A ticket of 12 hours that is presented after a step of 13 cannot be told from one that is presented after all machines were suspended for 13 hours: tickets, disks and clocks are equal.
The second must be refused, because a ticket's expiry is a promise about access. So no fix is possible, and no code was tried.

By the code, a fast majority also gives future classes their cores early, which fixes their `is_recorded`, which was not run. It also misleads the choice of a course's current lesson (`TestCourseKeepsItsLessonWhileMostFloorNodesClocksAreAhead`, expected to fail).
The gateway has the same inputs as one whose own clock is behind, which must follow the majority (`TestTimetableFollowsTheAgreedTime`).

**Tests.** `TestStepsOfAMajoritysClocksExpireNoClassEarly`, `TestNoErrorOfAllClocksExpiresAClassEarly`, `TestExpiryOfClocksThatHaveJustBeenCorrectedSelectsNoClass`, `TestEachForwardStepOfTheAgreedTimeRenewsTheTickets`,
and the expected failures `TestOutageCountsTowardARetention` and `TestTicketOfAnOfflineClientOutlivesAStepOfTheAgreedTime`.
