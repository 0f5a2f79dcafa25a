# K223: an added gateway never became ready

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A gateway was added as the manual says, with a reload of the other gateways only. Floor nodes refused its certificate for good.

**Cause.** Floor nodes learn of an added node from the directory. Every other role asks a gateway to register it, but a gateway only
registered itself, through the floor nodes that did not know it.

**Fix.** A gateway without a current record also sends its description to the other gateways, which register it as they do any fixed node:
only if their own cluster file lists it.

**Test.** `TestAddedNodesRegisterAndOnlyTheDeletionOfTheirEntryRevokesThem`.
