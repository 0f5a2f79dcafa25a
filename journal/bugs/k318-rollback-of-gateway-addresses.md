# K318: A rollback of the gateways' addresses cut the enrolled nodes off

**Found by** an independent, model-run test of d7a0a7c4, an attempt at [K111](k111-revocations-and-keys.md#the-attempt-with-a-signed-list-which-was-undone) that caused it. No release had the bug.

**How it showed.** The operator moved the gateways' `control_address`, and then installed the previous exports again. An enrolled relay kept dialing the withdrawn addresses,
and a new one never became ready. A regular move did the same if one earlier export had run with a clock that was a day ahead.

**Cause.** The signed list with the latest issue time gave the addresses, and stayed in every node's cache.

**Fix.** The attempt is undone. Each gateway registers its address in the roster, which the directory orders.

**Test.** `TestEnrolledNodeFollowsARollbackOfAGatewaysAddress`.
