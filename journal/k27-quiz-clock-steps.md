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

If no core with that stamp reaches floor control, the log is the same whether or not anyone saw the quiz, and an earlier close would shorten an unseen one.
So it is still stamped again (`TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp` is expected to fail). But `EventQuizExtend` now gives every client that close;
before, only those who reloaded had it (`TestClientWithAnEarlierStampLearnsTheFinalClose`).

**The step without a student.** In format 6 the log's clock is a second witness. A jump of over 2 s is a step if the quiz has lasted that much longer in class time than
between its entries (`TestQuizWithoutStudentsKeepsItsDurationThroughAStepOfItsOnlyCore`).

**Still open: a jump without a witness.** The swarm's seeds 64000135 and 64002153 refuse timely answers, because floor control takes a core's jump for a pause
and closes the quiz early. In the first, the other cores are drained or paused and a relay restarts. The nodes that resume report a step that is shorter by their
pause and begins after the close. In the second, all nodes step together. Both scenarios also failed before the log's clock was a witness, the first on
neighboring seeds. No fix was tried. `TestKnownMisses/K27` has the shrunk files. Seeds 64100592 and 64101370 at intensity 5 also lose a jump.

The simulator's floor nodes have no wall clock, so it never uses that witness. In an experiment that gave each its own, both seeds still failed,
but the shrunk `unobserved-clock-step.yaml` passed. With exact wall clocks both passed, but four of the first's next seven seeds failed.

**Seed 64001561 is the checker's error,** and is in `TestKnownMisses/K60`. An uplink outage holds answers until after the reveal, so their refusal is correct.
But `getAnswerTime` starts from the last played frame's clock, which has not stepped yet. With the tap's position as its lower bound the seed passes. That
would widen an exemption of a safety check, so it needs a review first. In seed 64100597 at intensity 5, a resumed client taps after the close on its old clock,
and the checker compares that position with the extended close.

**Seed 64000665** is a [reveal without an answer](reveal-waits-for-answers.md) that a partition holds. The next quiz opens before the answer arrives, so there is no recount.
