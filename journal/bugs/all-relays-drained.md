# `status` succeeded with every relay drained

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Cause.** A drained node is no problem by itself. The relays report the lack of cores, but nothing reported the lack of relays.

**Fix.** The status has a problem once no relay is left undrained.

**Cost.** None.

**Test.** `TestDrainingTheLastRelayIsAProblem`.
