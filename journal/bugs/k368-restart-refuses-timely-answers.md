# K368: A restart of all nodes refused timely quiz answers if the teacher stayed

**Closed** since [the log's order decides a quiz](../decisions/log-order-decides.md). This entry describes the earlier rules.

**Found by** an independent, model-run record of clients under faults.

**How it showed.** All nodes were killed 2 s into a quiz of 10 s, and restarted 12 s later. The clients stayed open, and the students answered 7 s before the close.
All 18 answers got `QuizClosed`, and the report had no mark. A pause of the same length, or the same restart without the teacher's client, postponed the close.

**Cause.** A core that starts the class clock reports the outage as a step only if no child supplies the clock. [K225](k225-step-while-no-core-runs.md) assumed that
a child with a clock is a relay, which has received the answers meanwhile. The teacher's client also has the clock, and receives none.

**Fix.** The core reports the time since the last known class time unless a relay or a peer has reported a clock. A recorder's clock does not count either.

**Rejected.** Reporting the outage after every restart of the cores moves the close although the relays have run, which `TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp` forbids.

**Cost.** No format changes. If the teacher reaches a restarted core before any surviving relay or peer does, the quiz is extended without need. Without a clock file
or a quorum, the extension is the whole time since the opening, as it already was without the teacher.

**Not covered.** By the code, the extension ends when the first core has a clock. An answer that reaches no relay for the rest of the quiz and 3 s more is still late.

**Test.** `TestTimelyAnswerCountsAfterARestartOfAllNodes`. Its two cases in which the teacher's client reaches a core first fail without the fix.
The original script on real processes now counts 12 of 12 answers.

## Still open: a second restart of the cores

**Found by** an independent, model-run test of this fix, in 4 of 4 runs on real processes. The cores and relays returned before the floor nodes, and the cores then restarted again,
together or 3 s apart. The close moved by at most 0.4 s instead of 13 s, all 6 timely answers were refused, and the report had no mark.

**Cause.** The step is only in `quizTimer.steps`, in memory, until floor control commits it. The next process gets the clock from a relay or a peer, and has a newer clock file, so it knows of no outage.

**No fix was tried.** An uncommitted step would have to be stored in the clock file, or passed between nodes, which changes a format. Reporting an outage after every restart is rejected above.

**Test.** The case "two restarts" of `TestTimelyAnswerCountsAfterASecondRestartOfTheCores` is expected to fail. Its case "one restart" is the control.
