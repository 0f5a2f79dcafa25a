# K122: After a restore, a recording repeated the lesson without sound

**Found by** an independent, model-run test of recordings. A lesson of 49 s had a recording of 84 s, with every chapter twice and a false gap.

**Cause.** A new log epoch stores the class's events again from the first, with their old stamps. The timeline listed their segments.

**Fix.** The timeline starts a log epoch where the earlier ones end, or at its own first coverage. An export reads the state at each epoch's start, which the repeated events used to give it.

**Test.** `TestRestoredClassDoesNotRepeatItsEarlierEvents`.
