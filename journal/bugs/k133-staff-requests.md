# K133: A moderator could not act in a partition, although two cores had a quorum

**Found by** two independent, model-run tests: of cores and relays, and of a record of clients under faults. With the teacher's region cut off, an invitation was refused
with `NoQuorum` and a ban had no answer, while a student's hand was confirmed at once.

**Cause.** Moderators and tablets sent requests to the core that ranked best for media, where having the teacher outweighs having a quorum. They take no media from a core.

**Fix.** `Selector.GetRequestCore` takes the best core that has shown a quorum, if the best for media lacks one. It has no cost.

**Test.** `TestEveryRolesRequestsReachAQuorumThatTheTeachersCoreLacks`.
