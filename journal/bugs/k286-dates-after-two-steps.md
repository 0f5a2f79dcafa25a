# K286: After two steps back of the floor nodes' clocks, `last_seen` equaled `first_joined`

**Found by** an independent, model-run test of [K269's fix](k269-clock-step-in-a-power-loss.md) on real processes. The clocks went to 10 minutes behind, and later to 5.

**Cause.** Every period that was dated too early followed the class's first one, so the third overlapped the second.

**Fix.** Each follows its corrected predecessor.

**Test.** `TestDatesKeepTheirDistancesThroughStepsBack`.
