# A cut-off relay dismissed an unbanned student

**Found by** an independent, model-run test of the cores and relays.

**How it showed.** A region was cut off, an unban was acknowledged, and the student joined in that region. All 15 joins ended as banned.

**Cause.** A node dismissed by the exclusions that it had, however old, and a dismissal ends the session.

**Fix.** A node withholds everything from a student whom it has as excluded, so the client tries other nodes. It dismisses at once only
for an exclusion that is newer than the connection. Otherwise it waits for 1 s of heartbeats from a core that reaches the quorum.

**Rejected.** `hasCurrentExclusions` is not enough: a region with its own core has fresh heartbeats behind the partition. A first version
also trusted cores that all hear each other. An independent, model-run test refuted that: a gateway's unban is acknowledged without any core.

**Cost.** A banned student is told 1 s later, and not during an outage of floor control.

That wait looked like a failed connection. A node now sends a notice that ends no session, and after 2 s without service the client's
`Lifecycle.IsExclusionPending` and the page say why (`TestStudentWhoseBanCannotBeCheckedIsToldWhy`).

**Open.** Without a quorum, a node gets the same messages whether the ban stands or a majority behind a partition has lifted it. Dismissing is wrong in
the second case, and admitting in the first, so the student must wait. Where only the cores are cut off, a relay could read the ban from floor control itself.
`experiments/relay-reads-unbans.patch` does so: a relay watches the log while a student has waited for 1.5 s. The unbanned student then hears the teacher, and a second ban
holds while that relay reaches floor control. It was not adopted. If the relay is cut off before the second ban, the student goes on hearing, which the patch's test shows.
By the code, a banned student's connection would also change how the relay judges the quorum for all its viewers, and could make floor control send it a whole snapshot.
The usual case, in which no quorum exists, gains nothing.

**Test.** `TestUnbannedStudentPassesOverARelayThatLacksTheUnban`.
