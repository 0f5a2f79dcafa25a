# K371: A core that stalls repeatedly postpones a quiz without a bound

**Closed** since [the log's order decides a quiz](../decisions/log-order-decides.md). This entry describes the earlier rules.

**Found by** an independent, model-run record of clients under faults.

**How it showed.** One of three cores, not the teacher's, ran for 100 ms in every 2 s. Media were unaffected. Reveals came 7 to over 45 s after the close,
`OpenQuiz` got `QuizInProgress` meanwhile, and a quiz of 10 s was still open after 62 s.

**Cause.** A core cannot tell its own stall from a step of its clock, so it reports each as a step ([K27](k27-quiz-clock-steps.md)). Floor control adds each to the close or to
the deadline for answers in transit, although the other cores saw no step.

**Failed attempt.** A core omitted its own stall if a peer's last heartbeat had the teacher. That ends the delay, and passes the earlier quiz tests of `classtest`. But if the core's clock
steps as that peer dies, nobody reports the step, and a timely answer is refused. `TestQuizKeepsItsDurationThroughAStepOfAnUnusedCoreAsTheOtherDies` now shows that.

**Rejected.** A bound on the sum of the extensions refuses timely answers after a real step beyond it.

**Left to try.** A core could hold the report until a peer proves that it ran through the interval on the same clock. It must not close or reveal the quiz meanwhile,
and the students below the stalled core must have lost no time.

**Test.** `TestRevealDoesNotWaitForAnUnusedCoreThatStalls` expects the failure for stalls of 1.9 s in every 2 s.
