# A quiz was revealed while its answers waited in a partition

**Found by** a run with two teacher sessions, and the swarm's seeds 92400653, 60200431 and 60201189 at intensity 5.

**How it showed.** A revealed histogram had 81 of 84 accepted answers. If the relay died, a timely answer waited 30 s and was refused.

**Cause.** The reveal came 3 s after the close, whether or not the relays had delivered what they held.

**Fix.** At that time every node reports that the log has decided its answers. The reveal waits while one has not, if a parent still sees it, or a student
without an answer was last seen there, or it fell silent before an outage. It waits at most 10 s, counted from the return of the quorum.

**Failed attempts.** Waiting only for known students missed two seeds, whose relays had died before their first report. A limit in class time had expired
by the end of the outage. An undecided answer to the previous quiz held back the next. With 15 s, one of 150 swarm runs ended before its reveal. An independent, model-run test
found that the reveal also waited for WHEP gateways, which hold no answers (`TestRevealWaitsForNoGateway`).

**No safe fix seemed to remain** for a student who is away for longer, but [there is one](k20-late-quiz-answers.md). A receipt proves an arrival, but a modified client can hold one for each option from several
workers that have died. Floor control then sees exactly what it sees of an honest student, and the right option is public.
Nor can a histogram be complete after a longer partition (seed 511), unless a dead relay holds the class for ever. Such answers count in the scores.

**Seed 60200934 was the checker's error.** The student tapped 2.5 s after the close, on a clock that had not stepped yet, and the checker compared that position
with the extended close. It now recognizes such positions, and has lost its general exemptions for clock steps and for answers after the reveal.

**Cost.** A few small log entries for each worker and quiz, and up to 200 ms before the reveal. After a relay's death, one student who does not return delays it by up to 10 s.

**Tests.** `TestRevealWaitsForAnAnswerAtACutOffRelay`, `TestRevealWaitsOnlyForAStudentWhoIsMissing`, `TestExtensionExcusesOnlyARefusalAfterTheOldClose`.

## The reveal waited after an outage although no answer was missing

An independent, model-run test saw waits of 12 s with every relay running. After an outage the reveal waited for each recorder that had fallen silent in the
last minute, also one that had merely dropped the class. In format 6 it does not once the cores, and every relay that a parent has seen, have reported on the quiz's
time (`TestRevealAfterAnOutageWaitsForNoRelayThatMissedTheQuiz`). Dropping that wait altogether refuses a timely answer in `TestRevealWaitsForAnAnswerAtACutOffRelay`.

**Seeds 62000299, 62000794 and 62001107 still fail.** A region is cut off during the quiz, the reveal does not wait, and the next quiz opens before a recount.
Waiting for students whose last visit has just ended changed none of them. Waiting for every silent recorder passes all three, but would delay the reveal after
each death of a node, also when every student has failed over, which `TestRevealWaitsOnlyForAStudentWhoIsMissing` forbids.
