# Viewers stayed with a replaced teacher throughout a partition

**Found by** an independent, model-run load test with two teacher sessions.

**How it showed.** A region was cut off together with the teacher, and a second session joined the majority. Viewers who reached every
node showed the first session for over 3 s, some until the partition ended.

**Cause.** The first guess was that nothing starts a search without a quorum. A trace showed a more common cause: the majority has no
teacher for a moment, so its relays are stale, and viewers closed exactly the standby that would have shown the new epoch. They dialed
another after up to 4.5 s, and pinged it every 2 s.

**Fix.** Heartbeats say whether their core misses another. If so, a child keeps one parent with a quorum, even a stale one, and pings it
twice a second while the primary has no quorum. Without such a parent it probes its other candidates in turn.
A first version also counted a core as that parent, which left students who had just left the stage without a relay to move to.
A student who joins on such a path shows the teacher's video only after 1.5 s, in which it can move.

**Cost.** While a core and the quorum are both missing, every child makes one handshake in about 7 s. That rate bounds the load on the
remaining relays.

A viewer whose standby was cut off too therefore needed 7 s for each further candidate. A core that misses another now attests each new epoch of a teacher.
The first viewer to reach both sides carries that across, and the others then try each candidate at once.

**Open.** That first viewer still needs its 7 s, which shows in a class with very few. Before it, the cut-off side gets the same messages as when a core and floor
control are down, and then every viewer of the cluster would dial at once. `TestOnlyViewerLeavesAReplacedTeacherWithinThreeSeconds` is expected to fail.

`experiments/few-viewers-probe.patch` lets every viewer of a class with at most 16 search at once. It passes that test, and was not adopted. In 20 simulated runs in which a core and
the quorum are lost, its handshakes raised the frozen share of the video from 0.9% to 2.6% on `poor` links, and from 3.4% to 5.8% on `bad` ones. That fault is far more common.

Letting only viewers on clean links search at once passes the test too, and moves the cost to the relays. With many small classes on busy relays, the frozen share in that fault rose from
51% to 71% (`experiments/small-classes-without-a-quorum.yaml`, simulated, one seed). It was not adopted either.

**Tests.** `TestViewerLeavesAReplacedTeacherDuringAPartition`, `TestViewerWhoseStandbyIsCutOffLeavesAReplacedTeacherWithinThreeSeconds`.
