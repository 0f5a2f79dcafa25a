package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestLeadersAreSpreadAgainAfterFailure(t *testing.T) {
	t.Parallel()
	const shardCount = 6
	c := newTestCluster(t, 1, 3, 0, func(c *testCluster) { c.config.Shards = slices.Repeat(c.config.Shards[:1], shardCount) })
	requireLeaderCounts := func(expected int) {
		t.Helper()
		c.kernel.RunFor(7 * time.Second)
		for id, node := range c.nodes {
			led := slices.DeleteFunc(node.GetStatus()[:shardCount], func(status GroupStatus) bool { return !status.IsLeader })
			if len(led) != expected {
				t.Errorf("node %d leads %d shards, expected %d", id, len(led), expected)
			}
		}
	}
	requireLeaderCounts(2)
	c.killNode(1)
	requireLeaderCounts(3)
	c.startNode(1)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	var slowest time.Duration
	for i := uint64(0); c.findLeader() != 1 && i < 300; i++ {
		slowest = max(slowest, teacher.requireAccepted(newDraw(i)).latency)
	}
	if t.Logf("slowest stroke during the move: %v", slowest); slowest > 250*time.Millisecond {
		t.Errorf("a stroke took %v", slowest)
	}
	requireLeaderCounts(2)
}

// TestWritesResumeAcrossRegions kills the leader at a random phase, with random round trips of 20 to 70 ms
// between five regions and with 70 ms between all. The cores are in the dead leader's region.
func TestWritesResumeAcrossRegions(t *testing.T) {
	t.Parallel()
	seedCount := int(*scheduleCount)
	for _, test := range []struct{ minRoundTrip, strokeLimit, handLimit time.Duration }{
		{20 * time.Millisecond, 700 * time.Millisecond, 600 * time.Millisecond},
		{70 * time.Millisecond, 750 * time.Millisecond, 600 * time.Millisecond},
	} {
		var strokes, hands []time.Duration
		for seed := range uint64(seedCount) {
			c := newTestCluster(t, seed, 5, 0, func(c *testCluster) {
				for region := range 5 {
					for other := range region {
						roundTrip := test.minRoundTrip + time.Duration(c.random.Int64N(int64(70*time.Millisecond-test.minRoundTrip+1)))
						c.kernel.SetRegionParams(other, region, netem.Params{Delay: roundTrip / 2})
					}
				}
			})
			c.kernel.RunFor(time.Duration(c.random.Int64N(int64(200 * time.Millisecond))))
			c.killNode(c.findLeader())
			hand := c.addPerson(link.RoleStudent, "student", c.cores[1]).submitRequest(class.Request{Kind: class.RequestRaiseHand})
			strokes = append(strokes, c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1)).latency)
			c.waitUntil(time.Second, "hand", func() bool { return hand.isCompleted })
			hands = append(hands, hand.latency)
		}
		slices.Sort(strokes)
		slices.Sort(hands)
		t.Logf("round trips from %v: hand p50 %v, max %v; stroke p50 %v, max %v", test.minRoundTrip, hands[seedCount/2], hands[seedCount-1],
			strokes[seedCount/2], strokes[seedCount-1])
		if strokes[seedCount-1] > test.strokeLimit || hands[seedCount-1] > test.handLimit {
			t.Errorf("round trips from %v: an answer is late", test.minRoundTrip)
		}
	}
}

func TestLeaderThatCannotReceiveIsReplacedAsSoonAsADeadOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		var latencies [2]time.Duration
		for index := range latencies {
			c := newTestCluster(t, seed, 5, 0)
			c.kernel.RunFor(time.Duration(c.random.Int64N(int64(200 * time.Millisecond))))
			c.setIsolated(c.findLeader(), true, index == 0)
			latencies[index] = c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1)).latency
		}
		if latencies[1] > latencies[0]+2*tickInterval {
			t.Errorf("seed %d: a stroke took %v, and %v with a silent leader", seed, latencies[1], latencies[0])
		}
	}
}

func TestClientsReachTheLeaderThroughAFollower(t *testing.T) {
	t.Parallel()
	for _, blocked := range []struct{ isToLeader, isFromLeader bool }{{true, true}, {true, false}, {false, true}} {
		c := newTestCluster(t, 3, 5, 0)
		teacher, leader := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), c.findLeader()
		directLatency := teacher.requireAccepted(newDraw(1)).latency
		setBlocked := func(isBlocked bool) {
			for _, core := range testRoute.Cores.GetNodes() {
				c.kernel.SetBlocked(c.kernel.GetNode(core), c.kernel.GetNode(leader), isBlocked && blocked.isToLeader)
				c.kernel.SetBlocked(c.kernel.GetNode(leader), c.kernel.GetNode(core), isBlocked && blocked.isFromLeader)
			}
		}
		setBlocked(true)
		for stroke, limit := range slices.Concat([]time.Duration{time.Second}, slices.Repeat([]time.Duration{8 * raftRound}, 20)) {
			if latency := teacher.requireAccepted(newDraw(uint64(2 + stroke))).latency; latency > limit {
				t.Errorf("%+v: stroke %d took %v, expected at most %v", blocked, stroke, latency, limit)
			}
		}
		setBlocked(false)
		c.kernel.RunFor(time.Second)
		if latency := teacher.requireAccepted(newDraw(100)).latency; latency > directLatency+raftRound/4 || c.findLeader() != leader {
			t.Errorf("%+v: after the partition a stroke took %v, expected %v and the same leader", blocked, latency, directLatency)
		}
	}
}

func TestSlowEncodingOfABoardDelaysNoStroke(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, 3, 4096)
	c.jobDuration = 5 * campaignTimeout
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	// Snapshots are written, a third node watches the class, and a wiped follower fetches its part.
	for stroke := range uint64(300) {
		switch stroke {
		case 100:
			c.addFrontend(90).watchClass(0)
			c.killNode(3)
		case 200:
			c.disks[3] = kernel.NewDisk(syncLatency)
			c.startNode(3)
		}
		if latency := teacher.requireAccepted(newDraw(1 + stroke)).latency; latency > campaignTimeout {
			t.Fatalf("stroke %d took %v", stroke, latency)
		}
	}
	if status := c.getShardStatus(1); status.SnapshotIndex == initialPosition.Index {
		t.Errorf("status is %+v, expected a snapshot", status)
	}
	c.jobDuration = 0
	c.kernel.RunFor(5 * time.Second)
	c.requireEqualReplicas()
	c.killNode(2)
	c.startNode(2)
	c.kernel.RunFor(2 * time.Second)
	c.requireEqualReplicas()
}

func TestCommitOfAnEntryCostsNoMessageOfItsOwn(t *testing.T) {
	t.Parallel()
	const handCount, followerCount = 10, 4
	c := newTestCluster(t, 5, 5, 0)
	student := c.addPerson(link.RoleStudent, "student", c.cores[0])
	var counts [2]int
	for index := range counts {
		first, end := c.messageCount, c.kernel.GetTime()+2*time.Second
		for range index * handCount {
			student.requireAccepted(class.Request{Kind: class.RequestRaiseHand})
			c.kernel.RunFor(100 * time.Millisecond)
		}
		c.kernel.RunUntil(end)
		counts[index] = c.messageCount - first
	}
	// Each follower gets the append, and another if it answers a heartbeat meanwhile. A notice would add two messages.
	if perHand := (counts[1] - counts[0]) / handCount; perHand > 4*followerCount+2 {
		t.Errorf("a hand cost %d messages, expected at most %d", perHand, 4*followerCount+2)
	}
}

func TestShortPausesCauseNoElection(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 5, 0)
	term := c.getShardStatus(1).Term
	for range 50 {
		id, pause := link.NodeID(1+c.random.IntN(5)), time.Second
		if id == 1 {
			pause = 150 * time.Millisecond
		}
		c.kernel.GetNode(id).Pause()
		c.kernel.RunFor(pause)
		c.kernel.GetNode(id).Resume()
		c.kernel.RunFor(time.Duration(c.random.Int64N(int64(100*time.Millisecond))) + raftRound)
	}
	if status := c.getShardStatus(1); status.Term != term || !status.IsLeader {
		t.Errorf("status is %+v, expected the leader of term %d", status, term)
	}
}

// TestStormDelaysNobodyElse sends the storm through the core that also carries the other requests.
func TestStormDelaysNobodyElse(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 0)
	for i := range 12_000 {
		student := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", i)), c.cores[0])
		c.kernel.Schedule(c.kernel.GetTime()+time.Duration(c.random.Int64N(int64(2*time.Second))), func() {
			student.submitRequest(class.Request{Kind: class.RequestRaiseHand})
		})
	}
	teacher, neighbor := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), c.addPerson(link.RoleStudent, "neighbor", c.cores[0])
	neighbor.identity.Class.ID++
	for i := range 6 {
		speaker := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("speaker", i)), c.cores[0])
		invitation := teacher.requireAccepted(newInvite(speaker.identity.User))
		grant := speaker.requireAccepted(class.Request{Kind: class.RequestAccept, Fence: invitation.answer.Index})
		stroke, hand := teacher.requireAccepted(newDraw(uint64(i))), neighbor.requireAccepted(class.Request{Kind: class.RequestRaiseHand})
		// A request waits for at most the sync in progress in each round, and a hand for its batch.
		if max(invitation.latency, grant.latency, stroke.latency) > 2*(raftRound+syncLatency)+time.Millisecond ||
			hand.latency > raftRound+8*time.Millisecond {
			t.Errorf("invitation %v, grant %v, stroke %v, hand in another class %v", invitation.latency, grant.latency, stroke.latency,
				hand.latency)
		}
		c.kernel.RunFor(150 * time.Millisecond)
	}
}

// sizeRecordingDisk records the largest write.
type sizeRecordingDisk struct {
	*kernel.Disk
	maxSize *int
}

func (d sizeRecordingDisk) StartWrite(now timeline.Instant, mutations []link.Mutation) {
	size := 0
	for _, mutation := range mutations {
		size += len(mutation.Value)
	}
	*d.maxSize = max(*d.maxSize, size)
	d.Disk.StartWrite(now, mutations)
}

// TestSnapshotsMoveOneClassAtATime interrupts a snapshot and a transfer, while every class changes.
func TestSnapshotsMoveOneClassAtATime(t *testing.T) {
	t.Parallel()
	const classCount, drawCount = 6, 300
	var maxWriteSize int
	c := newTestCluster(t, 4, 3, partBatchSize, func(c *testCluster) {
		c.wrapDisk = func(disk *kernel.Disk) link.Disk { return sizeRecordingDisk{disk, &maxWriteSize} }
	})
	var sequence uint32
	drawEverywhere := func() {
		var batch floor.Batch
		sequence++
		for id := range class.ID(classCount) {
			request := newDraw(uint64(sequence))
			request.Sequence, request.Oldest, request.Board.Points = sequence, sequence, make([]class.Point, class.MaxOperationPointCount)
			teacher := link.Identity{Class: link.ClassRoute{ID: 100 + id}, Role: link.RoleTeacher, User: "teacher"}
			batch.Commands = append(batch.Commands, floor.NewCommand(&teacher, &request))
		}
		c.cores[0].host.GetMesh().Send(link.Address{Node: c.findLeader()}, floor.EncodeMessage(floor.MessageProposal, 0, &batch))
		c.kernel.RunFor(2 * time.Millisecond)
	}
	restartWhen := func(description string, condition func(*group) bool) {
		for start := sequence; !condition(c.nodes[3].groups[0]); drawEverywhere() {
			if sequence-start > 1000 {
				t.Fatalf("no %s", description)
			}
		}
		c.killNode(3)
		c.startNode(3)
		c.requireEqualReplicas()
	}
	for range drawCount {
		drawEverywhere()
	}
	restartWhen("snapshot in progress", func(g *group) bool { return len(g.snapshots.dirtyParts) == classCount/2 })
	c.killNode(3)
	c.disks[3].Wipe()
	c.startNode(3)
	restartWhen("transfer in progress", func(g *group) bool { return g.transfer.offer != nil && g.transfer.request.First > 102 })
	machine := c.nodes[3].groups[0].machine
	// The class of testRoute has only its epoch.
	if ids, partSize := machine.ListParts(0), len(machine.EncodePart(100).Data); len(ids) != classCount+1 || maxWriteSize > 2*partSize {
		t.Errorf("%d classes of %d bytes, and a write of %d bytes", len(ids), partSize, maxWriteSize)
	}
}

func TestEndedClassLeavesMemory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, 1, 1)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newInvite("secret student"))
	c.cores[0].host.Call(func(now timeline.Instant) {
		c.cores[0].Submit(now, 0, &link.Identity{Class: testRoute, Role: link.RoleNode}, class.Request{Kind: class.RequestEnd})
	})
	c.waitUntil(time.Second, "end", func() bool { return c.cores[0].state.Ended })
	isStored := func() bool {
		return strings.Contains(string(encodeState(c.nodes[1].groups[0].machine)), "secret student")
	}
	if c.kernel.RunFor(EndedClassLifetime - time.Second); !isStored() {
		t.Error("the class was archived early")
	}
	c.kernel.RunFor(3 * archivalCheckInterval)
	c.killNode(1)
	c.startNode(1)
	late, stroke := c.addFrontend(200), teacher.submitRequest(newDraw(1))
	late.watchClass(0)
	c.kernel.RunFor(time.Second)
	if isStored() || stroke.answer.Refusal != class.RefusalClassEnded || !late.state.Ended || late.state.Index != 3 {
		t.Errorf("stored=%t, answer %+v, a late core has ended=%t at index %d", isStored(), stroke.answer, late.state.Ended,
			late.state.Index)
	}
}

func TestFollowerWithoutQuorumServesAWatcherOnlyIfItHasCaughtUp(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		c := newTestCluster(t, 5, 3, 0)
		index := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newInvite("speaker")).answer.Index
		c.kernel.RunFor(time.Second)
		leader := c.findLeader()
		c.killNode(leader)
		c.killNode(leader%3 + 1)
		if follower := (leader+1)%3 + 1; hasRestarted {
			c.killNode(follower)
			c.startNode(follower)
			index = 0
		}
		late := c.addFrontend(200)
		late.watchClass(0)
		c.kernel.RunFor(3 * time.Second)
		if late.state.Index != index || late.snapshotCount != int(min(index, 1)) {
			t.Errorf("restart %t: %d snapshots end at event %d, expected %d", hasRestarted, late.snapshotCount, late.state.Index, index)
		}
	}
}
