# K60, in part: the checker excused more than the targets do

Found by an independent, model-run review of the checks. Most of these exemptions had followed a failure, and outlived its fix.

**Removed.**

- The playout delay was subtracted from a speaker's resumption, and a picture that was frozen at a fault never had to resume.
- A viewer could stay with a replaced teacher throughout any fault of a core or floor node.
- A link between nodes counted as dead from 5% loss, or with any cap. It now has a client's limits, and needs 400 kbit/s.
- Simulated students dropped the taps that had queued during a suspension.
- Single tests omitted `resumed_hand_answer_p99` and the replica's heap, or allowed 5% of freezes and a clean join of 1.5 s.

**Test.** The checker's planted hole is 0.3 s again, and `TestVideoMustResumeEvenIfItWasFrozenBeforeTheFault` plants the freeze. Without the exemptions,
the simulator's tests and swarm seeds 61000000 to 61000799 pass.

**Cost.** A user's scenario that relied on one of them now fails.
