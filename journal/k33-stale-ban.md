# A cut-off relay dismissed an unbanned student

**Found by** an independent, model-run test of the cores and relays.

**How it showed.** A region was cut off, an unban was acknowledged, and the student joined in that region. All 15 joins ended as banned.

**Cause.** A node dismissed by the exclusions that it had, however old, and a dismissal ends the session.

**Fix.** A node withholds everything from a student whom it has as excluded, so the client tries other nodes. It dismisses at once only
for an exclusion that is newer than the connection. Otherwise it waits for 1 s of heartbeats from a core that reaches the quorum or
hears every other core.

**Rejected.** `hasCurrentExclusions` is not enough: a region with its own core has fresh heartbeats behind the partition. Requiring a quorum
would leave a banned student without an explanation through every outage of floor control.

**Cost.** A bit of the heartbeat. A banned student is told 1 s later, and not while both a core and the quorum are missing.

**Test.** `TestUnbannedStudentPassesOverARelayThatLacksTheUnban`.
