# An added relay was no parent for running classes

**Found by** an independent, model-run test of the operator's tools. A relay that reached only a relay added during the class got no audio.

**Cause.** A relay computed its candidate parents once for each class.

**Fix.** A reload appends the new candidates as fallbacks. Rebuilding the list would move working paths at every reload, and bring back replaced cores.
The cost is that a removed relay stays a candidate until the class leaves the relay.

**Test.** `TestRunningClassFallsBackToAnAddedRelay`.
