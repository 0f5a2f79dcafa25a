# A partition during a core's replacement silenced every region

**Found by** the swarm (seed 30002352), and shown on real processes by an independent, model-run record of clients under faults.

**How it showed.** All of a class's cores died, and the spare's region was cut off within milliseconds of the replacement. Nobody heard
the teacher until the partition ended, although clients reached every node.

**Cause.** Nodes learned of a replacement only from gateways. The new core refused the teacher, whose ticket named the old cores, and
its region's relays dialed the dead ones.

**Fix.** A node signs the change as a `wire.Attestation`, which every node and client passes to all of its peers. A core that a ticket does
not name decides on the connection's first datagram. A node's connection also closes when that node becomes a core of the class, or
ceases to be one: a core that learned of the change late took its new peer for a relay for good.

An independent, model-run test then cut off a region with its teacher. After 20 s the gateways replaced that core, a viewer carried the
change across, and everyone fell silent. A node now postpones an attested change that replaces the core from which it gets the teacher,
and a core's newer epoch no longer draws viewers from such a path (`teacher-core-replaced.yaml`).

An independent, model-run test of the fixes showed that 500 ms without the teacher, or a reload, ended that postponement: the core dropped
the class, and even the local viewers fell silent. A node now remembers the core that last had the teacher, and postpones while heartbeats arrive.

**Open.** After a reload or a pause of 2 s, only the local viewers resume. Those who reach both sides stay silent, as they were throughout
such a partition in a7ea9ab. The cause is not traced. `TestClassHearsATeacherWhoseCoreIsReplacedBehindAPartition/restart` is expected to fail.

**Rejected.** Renewed tickets name the new cores, but they have no generation, so a node could not tell a newer ticket from an older one.

**Cost.** One chunk of about 20 bytes on each connection of a class whose cores have changed.

**Tests.** `partition-at-replacement.yaml` in `TestRegressionScenarios`, and `TestPersonCannotAttestAChangeOfCores`.

An independent, model-run test of that last change still showed the 500 ms case in two of three runs, with the viewer inside the region silent too. On a7ea9ab
that viewer kept the audio, so this part is a regression. The fix stays, because without it the other viewers lose the teacher with no further trigger.
