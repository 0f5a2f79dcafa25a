# A replaced floor node and its successor both served

**Found by** an independent, model-run test of the operator's tools, as a lead that a second one confirmed. One machine missed the reload after `replica replace`, and the old
floor node returned from a partition. Nine of 15 acknowledged bans of one class were lost.

**Cause.** The leader's marker admitted the new node, although the other peer still accepted only the old one. Each peer then formed a quorum with the node that it accepted.

**Fix.** An empty replica takes a marker only once a majority of the group, not counting itself, has answered it. A peer accepts one certificate for each ID, so the old node then has no quorum.
In the original case, the new node's status names the peer that it waits for, and nothing is lost.

**Cost.** An empty replica that reaches only the leader waits. The rule does not cover a successor that starts with a copy of the old disk, which the manual excludes, or a peer that goes back to an older cluster file.

**Test.** `TestEmptyReplicaWaitsForAPeerThatMayAcceptItsPredecessor`.
