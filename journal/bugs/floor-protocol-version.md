# A floor node with an older program dropped quiz answers

**Found by** an independent, model-run test of the operator's tools. A machine was down during an upgrade, and started its old program afterwards. It joined the group, counted
entries that it could not decode as malformed, and wrote a snapshot without them. After its own upgrade it reported a score of 0 for everyone while it led.

**Cause.** Disk formats 4 to 6 shared one version of the floor protocol. Only the store had a check, and this node's store was still in its own format.

**Fix.** The protocol's version is now derived from the rules' version, so no change of the rules can omit it. The old node serves nothing, and catches up after its upgrade.

**Cost.** Floor protocol 7. Programs of formats 4 to 6 still accept each other.

**Test.** `TestProgramsWithDifferentRulesExchangeNoMessage`.
