# K385: A quiz runs on during an outage of the relays

**Closed** since [the log's order decides a quiz](../decisions/log-order-decides.md). This entry describes the earlier rules.

**Found by** an independent, model-run record of clients under faults.

**How it showed.** All relays were cut off from all cores for 9 s, and the teacher opened a quiz of 5 s. Every student got it 3.7 s after its close, and an immediate answer got `QuizClosed`.
The report had a score of 0 and no mark. In one run, a pause of all relays for 7 s across the close refused 11 of 12 timely answers. Both cases repeat in virtual time.

**Cause.** Only cores report lost time. `recordLateOpening` measures the delay from the holder to a core ([K106](k106-timely-answers.md)), and nothing measures it from there to a relay.
A paused relay dates an answer when it resumes, which is after the deadline for arrivals.

**Failed attempt.** A core reported as a step the time in which all of its relays had been silent for over 1.5 s. Both cases then passed, but three tests failed:
`TestLateAnswerNeverCountsAtACutOffRelayThatWasPaused` and `TestJumpAfterTheArrivalDoesNotBackdateALateAnswer` accepted the answers that they expect to be refused, and
`TestRevealWaitsForAnAnswerAtACutOffRelay` found its quiz already revealed. Those failures were not traced. By the code, the rule also helps nobody while one relay is heard,
and lets one cut-off core prolong a quiz, as in [K371](k371-stalling-core-prolongs-a-quiz.md).

**Left to try.** Floor control could delay the close, up to a bound, until each relay with visits has reported the opening, and mark the quiz for the students of the others.
That needs a field in the relays' reports and a new rule version.

**Test.** `TestImmediateAnswerCountsThroughAnOutageOfAllRelays` expects the failure for the partition and for the pause.
