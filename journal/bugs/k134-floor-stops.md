# K134: Writes stopped although a majority ran, and a swarm seed never ended

An independent, model-run review of the journal and the known issues found these cases, and the seed among 600 new ones.

## Swarm seed 45500454 never ended

A follower had restarted with an empty disk. Raft never lowers a follower's progress, so the leader answered each rejection at once with the same append,
until its handover of the leadership ended. That is a busy loop at the speed of the link. The seed's link reordered packets by omitting their delay, so the time stood still.
The first guess, a deadline of `Node.Advance`, was wrong.

The leader no longer passes Raft a rejection of an entry that the follower has acknowledged, so heartbeats pace the probes. The simulator fails a run after two million
events at one instant, and names the seed. `TestLeaderPacesItsAppendsToAFollowerThatHasLostEntries` and `TestRunWhoseTimeStandsStillPanics` show both, and the seed passes.

## One of three floor nodes is dead, and another restarts (K61)

An old disk looks healthy, so the restarted replica waited for a marker or for every peer, and neither could come.

Each write now stores the incarnation, its own number and the groups that have caught up. Before anything acts on the write, the first two also go to a *witness*, a file
in tmpfs. If the store has that write, it is current, and a replica that had caught up is as good as one that has paused. It resumes after 500 ms without the other two admissions.

The witness alone is not enough. An operator can run a copy of the node on another machine, and return to the first, whose disk and witness then agree and are both old.
So half of the peers must also confirm that they have heard the witnessed incarnation, and know of none since. Another was admitted by every peer's report, or by a marker in
the logs of more than half of them, so one of those would know it. A peer that has restarted confirms only an incarnation that it has heard since.

`TestReplicaWithACurrentDiskServesAfterARestartWhileAMinorityIsDead`, the regression `floor-kill-restart.yaml` and, on real processes,
`TestWritesResumeAfterARestartWhileAMinorityOfFloorNodesIsDead` show the fix. `TestReplicaWhoseDiskMayBeOldWaitsWhileAMinorityIsDead` has eight cases, and failed for each
of four planted omissions: the number, the incarnation, the peers and the markers. 400 schedules of `TestRandomFaults` passed with the witness. The recovery model does not include it.

The cost is about 25 bytes and one write to tmpfs for each sync, and a file of 4 KiB in `/dev/shm` until the reboot.

## Writes resumed late with 900 relays

A relay has a client for each worker and shard, and after a pause each has an attendance report waiting. Each then probed all replicas directly and through both followers, 100 messages a second.
On busy CPUs that delayed the replies beyond the clients' timeout of 200 ms, so they never stopped searching.

A client for which only such reports wait now spaces its probes by a quarter of the wait, up to 1 s. A person's request or a watch restores the full rate at once.

| `BenchmarkWritesAfterAFloorOutage` with 450 relays, on three CPUs that they share with the floor nodes | After the pause | After the restart |
|---|---|---|
| Before, one run | 44 s | Not within 60 s |
| With a backoff only while no leader answers, two runs | 8.1 and 2.9 s | 4.5 s in the second |
| With the final rule, two runs | 1.6 and 1.5 s | 6.4 and 4.0 s |

In a simulation with 900 relays, writes resume within 3 s if a message costs a floor node up to 10 µs, 20 µs and 30 µs in those three cases. `TestProbesOfAFleetDoNotDelayWritesAfterAPause` has 20 µs.
The cost is that after a long outage, a relay's attendance reports and its knowledge of the quorum can be up to a second later.

## A gateway that restarted without a quorum admitted nobody

It had the list of classes only in memory. It now writes each new list to `data/NAME.classes`, and after each read it saves that list's digest and its session clock in tmpfs. The next process inherits both if the digest
matches and under five minutes have passed, and so knows what a paused gateway would. It uses the list only if the directory does not answer within 2 s. No wall clock is involved.

The cost is one synced write for each change of the timetable, and one write to tmpfs a second. `TestGatewayThatRestartsWithoutFloorControlAdmitsAStudent` shows the fix on real processes, and
`TestGatewayInheritsOnlyItsLastListAndOnlyAfterAShortStop` its limits.

## A replacement did not serve while another floor node was dead (K61)

It waited for every peer, because [one that still accepts the old machine](two-replicas-with-one-id.md) can lead a second quorum with it.

`replica replace` now gives the node a higher `generation`. Every Raft and recovery message carries its sender's table of the highest known generations. The receiver stores that table no later than the message's entries,
and drops the messages of a lower generation. So whoever has the replacement's marker, committed or not, has revoked the old machine, and every leader that can still commit has the marker. A marker therefore admits the replacement.
A replica that lost the table gets it with its admission, and discards the old machine's reports. A machine that learns of its successor falls silent, and `status` says why.

The first design put the certificate into the marker and into snapshots. Certificates have no order, so a stale leader could have revoked the successor, and a backup would have carried the revocation into a rebuilt cluster.

`TestReplacementServesWhileAnotherOfFiveIsDown` is now an assertion. `TestPredecessorFormsNoSecondQuorum` and `TestRandomFaultsWithReplacements` keep the old machine running, with peers that accept only it.
2,000 schedules pass. With the revocation disabled, 21 of 60 fail a safety check. Seven seeds first failed with it, because the check of the newest leader did not know of
an old machine that rightfully led a later term. On real processes, a replacement served while another of five was dead, and writes went on after a third had died.

The cost is 10 bytes for each replaced node, and 3 or 4 more, in each such message. A replacement by an earlier release has no generation, and still waits for every peer when it is empty.
Of three replicas, a replacement still needs both others: the dead one and the old machine may be the only holders of an acknowledged write.

## The board was full after about seven hours

Ten hours at the reference rate are 360,000 strokes, which count as 68 MiB, and the limit was 48. It is now 80 MiB, and a page's transfer may have 96 instead of 64. Entries before disk format 9 keep the old limit,
and their events say when the undo histories were discarded, so stores and recordings replay unchanged. `exam-eve-ten-hours.yaml` draws at the reference rate again. It still turns a page every three minutes,
because one page with all strokes is K48. `TestBoardHoldsTenHoursOfStrokesAtTheReferenceRate` and `TestEntriesOfEachFormatFillTheBoardToItsLimit` show the fix, and the scenario passes.

A full board takes two thirds more memory on every node and client, up to 75 MiB on a floor node, and a person may make a node encode or receive half as many page bytes again. Forty full boards on one floor node,
and a full board in a phone's browser, were not measured again. Keeping old pages outside memory would avoid that cost, and was not built.

## Failed attempt: cores three days before the start

`experiments/earlier-placement.patch` gives a class its cores 72 hours ahead, and leaves it dormant until the last hour. On real processes, a teacher is then admitted to a class that became due
after all floor nodes had died, and gets 503 without the patch. Six existing tests of future lessons still pass. But a `PATCH` of `max_video_layer` for tomorrow's lesson gets 409, and by the same rule one of `is_recorded`. That breaks
plain, documented use for a fault that lasts over an hour, so the patch was not adopted.

The conflict is not one of this design. A gateway cannot tell a lost quorum from its own partition, behind which those fields may have changed. If it admits people from a list of some age, they must therefore have been fixed for that long,
or students are recorded after being told otherwise. A recorder's old list has the same problem. A list on the gateways' disks changes neither.

## Failed attempt: a `PATCH` in two phases

`experiments/two-phase-patch.patch` adds to that placement. Before those fields change, every gateway confirms that it has admitted nobody, and from then on reads the class from floor control before it does. On real processes:

| Case | Result |
|---|---|
| A teacher joins a class that became due after all floor nodes had died | Admitted |
| A `PATCH` of tomorrow's lesson | Succeeds |
| The same after a student's join | 409, as it must be |
| The same after that join and a restart of each gateway | Succeeds, which is wrong |
| A `PATCH` while one gateway is dead, and nobody has joined | 503, although it succeeds today |

The fourth needs a synced write at each gateway's first admission, and a rule for a lost disk. The fifth cannot be avoided, because a silent gateway may be admitting people. The prototype also omits the recorders, and a join between the two phases.
One dead gateway is far more common than an hour without a quorum, so it was not adopted.

## Still open

| Case | Why | Expected failure |
|---|---|---|
| The machine reboots, or the container is created anew, while another of three is dead | No fix is possible without trusting the disk. A current disk and a copy from before the last write, which only this node and the dead one acknowledged, look the same to both running nodes. The wait also remains if both survivors restart together, because neither then remembers the other's incarnation | `TestReplicaServesAfterARebootWhileAnotherOfThreeIsDead`, `TestBothSurvivorsOfThreeServeAfterTheyRestartTogether` |
| A class cannot start after an hour without a quorum | An earlier placement and a `PATCH` in two phases were built and not adopted, see above | `TestTeacherJoinsAClassWithoutCoresWithoutFloorControl` |
| A gateway that reboots without a quorum admits nobody | Its list may be old, and its session clock is lost. After a power loss of all nodes, no core knows the bans either, so it would admit banned students | `TestGatewayThatRebootsWithoutFloorControlAdmitsAStudent` |
| With 900 relays on busy CPUs, writes can resume late after a pause of all floor nodes | Narrowed above. A stroke still waits in one queue with every relay's reports | `TestWritesOvertakeAFleetsReportsOnBusyCPUsAfterAPause` |
| A restore waits for every replica | [No fix is possible](../decisions/rollback-needs-every-replica.md#why-a-restore-cannot-omit-a-replica) | `TestRestoredMajorityServesWhileTheThirdNodeIsDead` |
