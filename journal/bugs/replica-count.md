# `init` laid out three replicas where five were safe

Found by an independent, model-run comparison of the manual with the code. Five machines in four regions could get three floor nodes.

**Cause.** Five were refused whenever the fourth and fifth machines shared a region, which gives that region a majority only among three regions.

**Fix.** The exception applies to exactly three regions. Existing cluster files are unchanged.

**Test.** `TestFiveReplicasUnlessARegionWouldGetAMajority`.
