# A partition during a core's replacement silenced every region

**Found by** the swarm (seed 30002352), and shown on real processes by an independent, model-run record of clients under faults.

**How it showed.** All of a class's cores died, and the spare's region was cut off within milliseconds of the replacement. Nobody heard
the teacher until the partition ended, although clients reached every node.

**Cause.** Nodes learned of a replacement only from gateways. The new core refused the teacher, whose ticket named the old cores, and
its region's relays dialed the dead ones.

**Fix.** A node signs the change as a `wire.Attestation`, which every node and client passes to all of its peers. A core that a ticket does
not name decides on the connection's first datagram. A node's connection also closes when that node becomes a core of the class, or
ceases to be one: a core that learned of the change late took its new peer for a relay for good.

**A cut-off teacher.** An independent, model-run test then cut off a region with its teacher. After 20 s the gateways replaced that core, a viewer
carried the change across, and everyone fell silent. Two attempts postponed the change at each node while it had, or had last had, the teacher from that core.
Further tests broke both with a reload or 500 ms offline: applying the change was irreversible, so one lapse at one node sufficed. And the
new cores heard each other, so their heartbeats said that no path had a teacher. Viewers who reached both sides then stopped searching.

Two rules now take the postponement's place:

1. **A core that may have the teacher is not replaced.** Each core of a class with subscribers tells the gateways which peer has the teacher or, if none
   is known to, which are silent. The class then behaves as in a cluster without a spare. A core that leaves the cluster file is replaced anyway.
2. **A replacement only adds paths, until the quorum's side is reached.** It can still happen behind a partition, if that side had no audience or no core.
   Relays and clients keep a replaced core until it stops answering while another parent has a quorum. The core itself serves until it reaches the quorum or a gateway.

An independent, model-run test of these rules found two holes. When all three cores were replaced alive, the relays followed the successors' newer epoch, and nobody
told the teacher. A path with a teacher and no quorum now yields only to another teacher, and a replaced core always names its successors. And the core of an empty class
was replaced before its teacher joined there. While no core has the teacher, a core is now also kept if no relay of its region reports.

**A teacher at a replaced core.** A partition within a region looks like a dead machine, so it still had the second hole. Never replacing a core without a teacher, or letting
no path count as complete afterwards, would keep every waiting student connected to all candidates after any core's death. The search is now bounded instead:

- In a class with a replaced core, about 8 to 16 of the viewers who wait for the teacher dial each of their relays once. They stay connected only to those that show no quorum.
- Gateways and attestations name the replaced cores, which a relay keeps as its last candidates. A new ticket lacks them.
- A replaced core with a teacher attests that. One viewer carries it across, and the others then search too.

That costs one byte in such a class's heartbeats, and protocol version 6
(`TestViewerFindsATeacherWhoJoinsAtACoreThatWasReplacedEarlier`, `classtest/replaced_core_test.go`).

Gateways first kept the replaced cores only in memory. An independent, model-run review of the changed tests showed that viewers hear no teacher without them, as after
a restart of the gateways and nodes. The class's record in the directory now has them, as an optional field of format 7, so a replacement from before the upgrade names none
(`TestDirectoryStoresTheReplacedCores`, `TestNodesKeepTheReplacedCoresAfterAGatewaysRestart`).

An independent, model-run test of failovers found that viewers who had once had a teacher were never sampled again. The sample now searches anew in each absence of the teacher,
which costs about 16 dials of each relay, the first after a second. A relay that has a quorum still forgets an unreachable replaced core, and so misses a teacher there if the
partition then moves (`classtest/teacher_search_test.go`). Keeping it would make every relay dial a dead core in each search.

If all cores are replaced alive, and only the teacher or only the relays reach the successors, video or speakers stop. An independent, model-run test showed
that, and that a reload of the teacher then stops the audio too. The teacher sends video to one core, and prefers the one with a quorum.
The speakers stopped because a relay passed on only its video parent's watermark, which a cut-off core cannot renew. While that parent has no quorum, a relay now sends the newest
of any parent (`TestSpeakerGoesOnWhileTheTeacherReachesNoSuccessorOfALiveCore`). A teacher who reaches only the old core still lacks it. Keeping a successor from claiming the epoch until it
has seen the teacher passed that test too. It was not adopted: after the loss of the cores and the teacher, nobody would then renew the watermark.
The video stopped because successors that heard each other counted as having an audience. Each core of such a class now says whether it has a relay, and the teacher
stays with the group that has one (`TestVideoGoesOnWhileTheRelaysReachNoSuccessorOfALiveCore`).

**Open.** A teacher who reloads in that state knows only the successors (`TestTeacherReloadsWhileTheRelaysReachNoSuccessorOfALiveCore`). `experiments/teacher-dials-replaced-cores.patch` dials
the replaced cores while the teacher's own has no relay, and passes that test. It was not adopted: a teacher who prepares an empty class, whose replaced core has since returned, made 183 refused
handshakes in a minute (simulated). Real clients would also need those cores' addresses.

**Rejected.** Renewed tickets name the new cores, but they have no generation, so a node could not tell a newer ticket from an older one.

**Cost.** One chunk of about 20 bytes on each connection of a class whose cores have changed. A core that dies with its region, or while students wait for their teacher,
is replaced only once the teacher has joined, or the other cores have died too. Until then viewers stay connected to all their candidates.

**Tests.** `partition-at-replacement.yaml` in `TestRegressionScenarios`, `TestPersonCannotAttestAChangeOfCores`,
`TestClassHearsATeacherWhoseCoreIsReplacedBehindAPartition` (rule 1) and `TestReplacedCoreServesItsSideOfAPartitionUntilThatEnds` (rule 2).

**Open: the search is slow.** An independent, model-run test measured 3.9 to 9.1 s until students heard a teacher at a replaced core, with six relays. The search dials one relay
every 1 to 3 s. No faster one was tried (`TestViewerFindsATeacherAtAReplacedCoreWithinThreeSeconds`).
