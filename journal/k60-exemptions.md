# K60, in part: the checker excused more than the targets do

Found by an independent, model-run review of the checks. Most of these exemptions had followed a failure, and outlived its fix.

**Removed.**

- The playout delay was subtracted from a speaker's resumption, and a picture that was frozen at a fault never had to resume.
- A viewer could stay with a replaced teacher throughout any fault of a core or floor node.
- A link between nodes counted as dead from 5% loss, or with any cap. It now has a client's limits, and needs 400 kbit/s.
- A timely quiz answer could be refused while only the teacher's link was down (`TestOutageOfTheTeachersLinkExcusesNoQuizAnswer`).
- Single tests omitted `resumed_hand_answer_p99` and the replica's heap, or allowed 5% of freezes and a clean join of 1.5 s.

**Test.** The checker's planted hole is 0.3 s again, and `TestVideoMustResumeEvenIfItWasFrozenBeforeTheFault` plants the freeze. Without the exemptions,
the simulator's tests and swarm seeds 61000000 to 61000799 pass.

**Cost.** A user's scenario that relied on one of them now fails.

**Undone.** Simulated students drop the taps that were planned while they were connecting or suspended. Without that, they make them all in one instant,
and are [rightly refused](hand-backlog.md).

**The others.** A second independent, model-run review judged them against the targets, by reading.

| Verdict | Exemption |
|---|---|
| Granted by the targets | Any fault explains an epoch. Restamped events. The converged delay of 650 ms. Insufficient rows. A cold cohort is owed only audio. Pooled final video |
| The strict form would fail a correct system | Holes in the play rate. A hand during an unanswered invitation. A leaving client. A phone's one rise in delay. T19's shares just after a fault. A tap that reached no node before the reveal |
| Still an excuse, in the checker | A released speaker's 1.5 s without any fault. Links with over 120 ms. T2, T3 and T8 in the last 7 s of T15's window |
| Still an excuse, in the swarm | No floor kill is combined with a restart. Cases with one fault ignore T11 to T15. Requests that a client rejects |
| Still an excuse, in `promises/` | Bans, answers, stage delay, hands and joins are spared for everybody throughout a fault, and lossy students are not timed |
