# A clock step shortened a quiz, and its histogram lacked answers

**Found by** new seeds of the swarm, a model-run review of the checker's exemptions, and a run with two teacher sessions.

**How it showed.** After a step of 15 s, 25 of 30 timely answers were refused. In seed 77100194 a relay stepped by 7 s just as the teacher stamped the opening
on the old clock, so the quiz lasted no time. In seed 91302490 a stepped core closed the quiz before the teacher had stepped, which also exposed
[the unstamped close](k20-late-quiz-answers.md). A revealed histogram had 81 of 84 accepted answers.

**Cause.** The close was a fixed class time. The counts were fixed at the reveal, which a core also queued through outages.

**Fix.** Cores report each forward step, and floor control applies it once, as `EventQuizExtend` or as more time for answers in transit. An answer that seems late waits
until the close is committed. A core closes no quiz for 3 s after its clock jumps, and queues nothing. `EventQuizRecount` follows an entry with answers accepted after the reveal.

**Failed attempt.** The first swarm runs crashed the checker, which compared events by a list of their fields.

**The only core.** A step of its own monotonic clock looks like a pause to it. It now reports such a jump, relays report the steps that they see, and floor
control applies one that both have. A relay's word alone would let one suspended machine extend a quiz. `TestQuizKeepsItsDurationThroughAStepOfItsOnlyCore`
and `TestPauseOfItsOnlyCoreExtendsNoQuiz` show both sides. The first version changed how old logs replay, because CBOR's `omitzero` kept an empty array.

**Cost.** Two kinds of event, and optional fields of format 4. The refusal of a late answer can take 500 ms longer, or 3 s after a step or a restart of all cores.

**Tests.** `TestQuizKeepsItsDurationThroughAClockStep`, `TestStepAfterTheCloseMakesNoAnswerInTransitLate`, `TestHistogramGetsAnAnswerThatOutlastsTheRevealAtItsRelay`.

**Two expected failures were removed too early,** as an independent, model-run review of the changed tests found. Seeds 60200936, 60200938 and 60200941 of
`answer-after-clock-step.yaml` accept a tap after the close that clients first saw, because a new epoch stamps the opening again. And without a student, no relay
sees the only core's step.

**The new stamp.** The core still had the first stamp, but the teacher's claim overtook its periodic report. A claim now carries the stamps that are not final
(`TestTeachersRejoinKeepsTheCloseThatStudentsSaw`, and those seeds in `TestTeachersRejoinAdmitsNoLateQuizAnswer`).

A core that restarts without a quorum recovers the quiz from a relay, and serves it to all. In format 7 its claim carries that close
(`TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp`).

If no core with that stamp or close reaches floor control, the log is the same whether or not anyone saw the quiz, and an earlier close would shorten an unseen one.
So it is still stamped again (`TestQuizKeepsItsCloseAlthoughNoCoreRecoversIt` is expected to fail). But `EventQuizExtend` now gives every client that close;
before, only those who reloaded had it (`TestClientWithAnEarlierStampLearnsTheFinalClose`).

**The step without a student.** In format 6 the log's clock is a second witness. A jump of over 2 s is a step if the quiz has lasted that much longer in class time than
between its entries (`TestQuizWithoutStudentsKeepsItsDurationThroughAStepOfItsOnlyCore`).

## A jump without a witness

**Found by** the swarm's seeds 64000135 and 64002153, and 64100592 and 64101370 at intensity 5. Floor control took a core's jump for a pause, closed the quiz
early and refused timely answers. In the first, the other cores were drained or paused. In the second, all nodes stepped together.

**Fix.** In format 7 a quiz sums the intervals between the log's entries. If a core has skipped time, and the quiz is over 2 s older in class time than in the
log, the close is postponed by the difference. A jump that floor control and every core share is a step too, if it passes the close.
A pause of all of them would also refuse timely answers. The simulator's floor nodes had no wall clock, and now get one if a scenario has a quiz and a forward step.

**Failed attempt.** Extending for every shared jump made a quiz of 10 s last 14 s after a pause of the whole cluster, which an independent, model-run
test of pauses refuses (`TestPauseOfAllNodesThatEndsBeforeTheCloseExtendsNoQuiz`). So a shared step that ends before the close still shortens the quiz.

**Still open.** In seed 64101370 the floor nodes step with two cores while the third is cut off. A majority of the cores cannot decide, because the log is the
same if two machines were paused while the third ran the quiz to its end. `TestKnownMisses/K27` has that case.

**Cost.** Optional fields of format 7. A quiz that only the log's clock extends can last up to 2 s too long.

**Tests.** `TestQuizKeepsItsDurationThroughTwoStepsThatNoNodeConfirms`, `TestOnlyAPauseOfFloorControlAndEveryCoreExtendsAQuiz`, and the scenarios
`unobserved-clock-step.yaml` and `clock-step-of-all-nodes.yaml`.

## A shared jump within a longer outage

**Found by** an independent, model-run review of the changed tests. After a step of 10 min, 4 or 5 of 6 timely answers were refused if floor control was then down for 4 s,
if its wall clock stepped back instead, or if a core was paused.

**Cause.** The log's last outage had to be as long as the jump. And the 3 s in which cores report their jumps also passed without a quorum, so the first report closed the quiz.

**Fix.** An outage may also contain the jump, and consecutive outages count as one. A core that lacks a quorum in those 3 s closes no quiz until it has had one for 2 s.

**Failed attempt.** The rule for outages alone fixed only the step back.

**Still open.** The paused core is the case of the cut-off one (`clock-step-with-a-paused-core.yaml` is expected to fail).

**Cost.** An optional field of format 7. A pause of all cores across the close, within an outage of floor control, now extends the quiz by that pause.

**Tests.** `TestPauseOfTheCoresExtendsAQuizOnlyWithinAnOutage`, `clock-step-before-floor-restart.yaml`, `clock-steps-in-both-directions.yaml`.

## The checker missed an early close

The same review found a seed in which `quiz_answer_errors` passed five refusals of timely answers. It compared a tap only with the close in the product's events, so it needed
a tap that still had the old clock. A refusal now also fails if the tap was sent within the quiz's duration of the request to open it, in true time
(`TestEarlyCloseFailsAlthoughTheTapHasTheSteppedClock`).

## The checker failed correct refusals

In seed 64001561 an uplink outage holds answers until after the reveal. `getAnswerTime` started from the last played frame's clock, which had not stepped yet.
The tap's position is now its lower bound (`answer-in-outage-after-clock-step.yaml`). In seed 64100597 at intensity 5, a resumed client taps after the close on
its old clock, at a position that is timely on the new. A tap after the quiz's true time is now compared with the old close
(`TestAmbiguousPositionIsOnTheOldClockOnlyAfterTheQuizsTrueTime`).

## The histogram of a student who has just joined, open

In seeds 64000665, 62000299 and 62000794, the [reveal does not wait](reveal-waits-for-answers.md) because the log has no visit of the student, and no parent that
reports sees the relay. In the last two the log has never heard of that relay. The next quiz opens before the answer arrives, so there is no recount.

**Failed attempt.** Waiting while both a core and a relay are silent changed none of these seeds, nor 62001107, nor 64100097 at intensity 5. The log shows only
a dead core or only dead relays, so any rule that waits here also delays the reveal after each such death.

**A regression that stays.** Floor control takes a pause of all cores within its own outage for a shared clock jump. An independent, model-run test of that rule got answers accepted
7 s after the first close, before the reveal. Without the rule, such a jump refuses timely answers, which is worse.
