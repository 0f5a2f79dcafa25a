# K138: two relays kept an ended class for ever

**Found by** an independent, model-run test of cores and relays (M2).

**Symptom.** With one core and two relays, no node released an ended or deleted class, so its board, names and bans stayed in memory.

**Cause.** A relay keeps two parents. With one core, each hub's second parent is the other hub, and a subscriber keeps a class from becoming idle.
The end of a class only stopped new dials.

**Fix.** Once the class has ended, a relay keeps only its primary parent. Primaries lead to a core, so the tree empties from its leaves.

**Rejected.** Closing a class that has only nodes as subscribers would cut off a relay below that still has viewers, or another worker of the same relay.

**Cost.** A relay whose primary fails after the end takes no other parent. It already has the final state.

**Test.** `TestHubsOfOneCoreDoNotKeepAnEndedClassOnEachOther`.
