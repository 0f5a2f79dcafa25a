# K349: A student who waited at a full relay got less than a quiz's duration

**Found by** an independent, model-run check of clients' records against the promises.

**How it showed.** At a relay without CPU time, waiting students had 8.5 to 10 s for a quiz of 10 s. Each answered after 9.5 s, and 42 of 122 answers got `QuizClosed`.

**Cause.** A full relay sends events at a tick, so the opening arrived after the playout position had passed its stamp. The position still ran at
the usual delay, and both closed the quiz and dated the answer. The shorter tick of K343 only reduced the loss.

**Fix.** The player measures by how much the opening was overdue, if the student has waited since its stamp. Until the reveal, an answer is dated that much earlier.
While the student waits, the position and the events trail by the same time, so the page shows the quiz for its whole duration. No node changes:
the lag and the playout delay together are at most 2 s, which leaves an answer 1 s of the 3 s before the reveal.

**Cost.** During a quiz, a waiting student's events are as late as its opening was, and the countdown first stands still for that lag.

**Still open.** If the relay starts to serve the student during the quiz, the events must follow the teacher's voice again, or video would wait for them.
The page then closes the quiz early by the lag. A program's answer within the duration still counts. An opening that is over 2 s old (K311), or that
arrives in a snapshot, also shortens the quiz, and an answer after the close that the page shows is then refused.

**Rejected, without code.** A delay of 2 s for every waiting student would put all events at the limit of T10. Sending an opening at once would
cost a relay without CPU time one send for each waiting student in one instant, and its lag would still be unbounded.

**Test.** `TestWaitingStudentsGetTheWholeDurationOfAQuiz`, which marks the early close after the start of service as an expected failure.
