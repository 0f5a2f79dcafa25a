# A replaced floor node and its successor both served

**Found by** an independent, model-run test of the operator's tools, as a lead that a second one confirmed. One machine missed the reload after `replica replace`, and the old
floor node returned from a partition. Nine of 15 acknowledged bans of one class were lost.

**Cause.** The leader's marker admitted the new node, although the other peer still accepted only the old one. Each peer then formed a quorum with the node that it accepted.

**Fix.** `replica replace` sets `has_predecessor` in the node's entry. While such a replica is empty, it waits until every peer has answered it, and every other new replacement
has been answered too. A peer accepts one certificate for each ID, so none can then count the old node. The new node's status names the peer that it waits for.
The original case loses nothing, and neither does one with five replicas.

**Failed attempts.** The first rule waited only for a majority's answers. A model-run test replaced two of five replicas, which confirmed each other, and lost 54 of 65 bans.
A single peer that accepts the old node is enough, because it can lead. The second made every empty replica wait for all peers, which stopped a wiped disk's
recovery while another of five nodes was down (`TestWipedReplicaRejoinsWhileAnotherIsDown`).

A further model-run test lost writes through a replacement that was restored from a backup, which now waits too, and through a copy of the cluster file without the flag, which `status` now names.
It also made `replica replace` fail on a quoted flag, and panic on a trailing `---`. Both are fixed, and three other layouts still get an error (K49).

**Cost.** The flag stays until the operator deletes it, so a later wipe waits for every peer too (K61). With two of five machines dead, neither replacement serves until both run. One optional field in the cluster file. The rule does not cover a successor that starts with a copy
of the old disk, which the manual excludes, or a peer that goes back to an older cluster file.

**Tests.** `replica/replacement_test.go`, `TestOnlyAReplacedReplicaHasAPredecessor`.
