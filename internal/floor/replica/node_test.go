package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
)

// raftRound is one commit at the leader: a round trip to a follower and its sync.
const raftRound = 2*oneWayDelay + syncLatency

func TestStrokeReachesCoreAfterOneRoundAndIsAnsweredAfterTwo(t *testing.T) {
	c := newTestCluster(t, 1, 5, 0)
	stroke := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	arrival := c.cores[0].arrivals[2].Sub(0) - stroke.submitted
	t.Logf("event after %v, answer after %v", arrival, stroke.latency)
	if arrival > raftRound+time.Millisecond || stroke.latency < 2*raftRound || stroke.latency > 2*raftRound+3*time.Millisecond {
		t.Errorf("event after %v and answer after %v, expected one and two rounds of %v", arrival, stroke.latency, raftRound)
	}
	if expected := min(c.cores[0].arrivals[2], c.cores[1].arrivals[2]); stroke.answer.Stamp != expected {
		t.Errorf("final stamp is %d, expected the first report %d", stroke.answer.Stamp, expected)
	}
}

func TestStrokesOfAWritingTeacherShareRoundsWithStampsAndHeartbeats(t *testing.T) {
	const strokeCount, strokeInterval = 100, 30 * time.Millisecond
	c := newTestCluster(t, 1, 5, 0)
	c.cores[1].isStamping = false
	teacher, leader := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), c.nodes[c.findLeader()].groups[0]
	c.messageCount = 0
	c.kernel.RunFor(strokeCount * strokeInterval)
	idleCount, firstIndex := c.messageCount, leader.lastPosition.Index
	var strokes []*trackedRequest
	for index := range uint64(strokeCount) {
		strokes = append(strokes, teacher.submitRequest(newDraw(index+1)))
		c.kernel.RunFor(strokeInterval)
	}
	// A round alone takes 11 messages: the proposal, four appends and responses, and two updates.
	entryCount, addedCount := leader.lastPosition.Index-firstIndex, c.messageCount-2*idleCount
	const tickCount = uint64(strokeCount * strokeInterval / availability.TickInterval)
	if entryCount > strokeCount+tickCount+1 || addedCount > 10*strokeCount {
		t.Errorf("%d strokes took %d entries and added %d messages, expected one round each, less heartbeats",
			strokeCount, entryCount, addedCount)
	}
	c.kernel.RunFor(time.Second)
	for index, stroke := range strokes {
		// No proposal follows the last strokes, so their stamps wait for the writing timeout.
		limit := 2*raftRound + strokeInterval
		if index >= strokeCount-2 {
			limit = 2*raftRound + 150*time.Millisecond
		}
		if !stroke.isCompleted || stroke.latency > limit {
			t.Errorf("stroke %d: completed = %v after %v, expected an answer within %v", index, stroke.isCompleted, stroke.latency, limit)
		}
	}
}

func TestStrokesOfSeveralClassesShareRoundsAndKeepTheirOrder(t *testing.T) {
	const classCount, strokeCount, strokeInterval = 10, 200, 5 * time.Millisecond
	c := newTestCluster(t, 1, 3, 0)
	var teachers []*person
	for index := range class.ID(classCount) {
		teachers = append(teachers, c.addPerson(link.RoleTeacher, "teacher", c.cores[0]))
		teachers[index].identity.Class.ID += index
	}
	leader, roundCount := c.nodes[c.findLeader()].groups[0], 0
	for index := range uint64(strokeCount) {
		teachers[index%classCount].submitRequest(newDraw(index + 1))
		for range strokeInterval / time.Millisecond {
			lastIndex := leader.lastPosition.Index
			if c.kernel.RunFor(time.Millisecond); leader.lastPosition.Index > lastIndex {
				roundCount++
			}
		}
	}
	if roundCount > strokeCount/2 {
		t.Errorf("%d strokes took %d rounds, expected at most %d", strokeCount, roundCount, strokeCount/2)
	}
	stroke := teachers[0].submitRequest(newDraw(strokeCount + 1))
	c.kernel.RunFor(time.Millisecond)
	invitation := teachers[0].requireAccepted(newInvite("student"))
	maxLatency := 2*(raftRound+syncLatency) + time.Millisecond
	if !stroke.isCompleted || stroke.answer.Index >= invitation.answer.Index || invitation.latency > maxLatency {
		t.Errorf("the stroke has the answer %+v, and the next invitation %+v after %v",
			stroke.answer, invitation.answer, invitation.latency)
	}
}

func TestNothingIsAnsweredBeforeMajorityHasSynced(t *testing.T) {
	const slowSync = 700 * time.Millisecond
	c := newTestCluster(t, 3, 3, 0)
	leader := c.findLeader()
	for id, disk := range c.disks {
		if id != leader {
			disk.SetSyncLatency(slowSync)
		}
	}
	if stroke := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1)); stroke.latency < 2*slowSync {
		t.Errorf("answer after %v, before two follower syncs of %v", stroke.latency, slowSync)
	}
	if c.findLeader() != leader {
		t.Errorf("slow disks moved the leader from node %d to %d", leader, c.findLeader())
	}
	c.killNode(leader)
	c.waitUntil(20*time.Second, "election with slow disks", func() bool { return c.findLeader() != 0 })
}

func TestPromotionsWithoutQuorum(t *testing.T) {
	faults := map[string]func(c *testCluster, leader link.NodeID) []link.NodeID{
		"leader survives": func(_ *testCluster, leader link.NodeID) []link.NodeID {
			return []link.NodeID{leader%3 + 1, (leader+1)%3 + 1}
		},
		"leader dies": func(_ *testCluster, leader link.NodeID) []link.NodeID { return []link.NodeID{leader, leader%3 + 1} },
		"all die":     func(c *testCluster, _ link.NodeID) []link.NodeID { return c.config.Directory },
	}
	for name, selectVictims := range faults {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 5, 3, 0)
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			invitation := teacher.requireAccepted(newInvite("speaker")).answer.Index
			c.addPerson(link.RoleStudent, "speaker",
				c.cores[1]).requireAccepted(class.Request{Kind: class.RequestAccept, Fence: invitation})
			victims := selectVictims(c, c.findLeader())
			for _, id := range victims {
				c.killNode(id)
			}
			lossTime := c.kernel.GetTime()
			for i := range 20 {
				teacher.submitRequest(newInvite(class.UserID(fmt.Sprint("student", i))))
				c.kernel.RunFor(150 * time.Millisecond)
			}
			c.kernel.RunFor(time.Second)
			promotions := teacher.requests[1:]
			for i, promotion := range promotions {
				isRefused := promotion.answer.Refusal == class.RefusalNoQuorum
				mayBePending := promotion.submitted-lossTime < time.Second
				if promotion.firstLatency > 500*time.Millisecond || (!isRefused && (!promotion.wasPending || !mayBePending)) {
					t.Errorf("promotion %d: answer %+v after %v", i, promotion.answer, promotion.firstLatency)
				}
			}
			if !promotions[0].wasPending {
				t.Error("the promotion that was sent at the moment of the loss is not pending")
			}
			for _, id := range victims {
				c.startNode(id)
			}
			c.waitUntil(5*time.Second, "outcome of pending promotions", teacher.isIdle)
			c.kernel.RunFor(3 * time.Second)
			stage := &c.cores[0].state.Stage
			for i, promotion := range promotions {
				_, isOnStage := stage.FindUser(promotion.request.User)
				if isOnStage != (promotion.answer.Outcome == class.OutcomeAccepted) {
					t.Errorf("promotion %d: answer %+v, on stage=%t", i, promotion.answer, isOnStage)
				}
			}
			if stage[1].User != "speaker" || stage[1].Grant == 0 {
				t.Errorf("slot 1 is %+v, expected the earlier speaker", stage[1])
			}
		})
	}
}

func TestHandStorm(t *testing.T) {
	t.Parallel()
	const studentCount, relayCount, stormDuration = 12_000, 8, 2 * time.Second
	for _, killsLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("leader killed=", killsLeader), func(t *testing.T) {
			c := newTestCluster(t, 6, 3, 0)
			var relays []*frontend
			for i := range relayCount {
				relays = append(relays, c.addFrontend(link.NodeID(200+i)))
			}
			var raises []*trackedRequest
			for i := range studentCount {
				student := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", i)), relays[c.random.IntN(relayCount)])
				c.kernel.Schedule(c.kernel.GetTime()+time.Duration(c.random.Int64N(int64(stormDuration))), func() {
					raises = append(raises, student.submitRequest(class.Request{Kind: class.RequestRaiseHand}))
				})
			}
			c.kernel.RunFor(stormDuration / 2)
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			if stroke := teacher.requireAccepted(newDraw(1)); stroke.latency > 2*raftRound+4*syncLatency {
				t.Errorf("a stroke in the storm took %v", stroke.latency)
			}
			limit := 50 * time.Millisecond
			if killsLeader {
				c.killNode(c.findLeader())
				limit = 1500 * time.Millisecond
			}
			c.kernel.RunFor(stormDuration)

			var latencies []time.Duration
			for _, raise := range raises {
				if raise.answer.Outcome == class.OutcomeAccepted {
					latencies = append(latencies, raise.latency)
				}
			}
			slices.Sort(latencies)
			if len(latencies) != studentCount || latencies[studentCount-1] > limit {
				t.Fatalf("%d hands accepted, the slowest after %v", len(latencies), latencies[len(latencies)-1])
			}
			counts := c.cores[0].handCounts
			t.Logf("p50 %v, p99 %v, %d log entries, %d hand counts", latencies[studentCount/2], latencies[studentCount*99/100],
				c.nodes[c.findLeader()].GetStatus()[0].AppliedIndex, len(counts))
			if len(counts) > 30 || counts[len(counts)-1] != studentCount {
				t.Errorf("hand counts are %v, expected at most 30 that end at %d", counts, studentCount)
			}
			users := make(map[class.UserID]bool)
			for offset := 0; offset < studentCount; {
				page := teacher.requireAccepted(class.Request{Kind: class.RequestListHands, Offset: uint32(offset)}).answer.Hands
				for _, hand := range page {
					users[hand.User] = true
				}
				if offset += len(page); len(page) == 0 || len(users) != offset {
					t.Fatalf("%d distinct users in the first %d hands, last page has %d", len(users), offset, len(page))
				}
			}
		})
	}
}

func TestLaggingFollowerAndLateWatcherGetSnapshots(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 7, 3, 16<<10)
	follower := c.findLeader()%3 + 1
	c.killNode(follower)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	for i := range uint64(1500) {
		teacher.submitRequest(newDraw(i))
		c.kernel.RunFor(2 * time.Millisecond)
	}
	c.waitUntil(time.Second, "answers", teacher.isIdle)
	if keyCount := len(c.disks[c.findLeader()].Pairs); keyCount > 1000 {
		t.Errorf("the leader's disk has %d keys after compaction", keyCount)
	}

	// The first snapshot is lost: the follower dies again after it has answered a heartbeat.
	c.startNode(follower)
	leader := c.nodes[c.findLeader()].groups[0]
	c.waitUntil(time.Second, "snapshot sent", func() bool { return leader.election.followers[uint64(follower)].snapshotCheck != 0 })
	c.killNode(follower)
	c.kernel.RunFor(100 * time.Millisecond)
	c.startNode(follower)
	c.kernel.RunFor(snapshotTimeout + time.Second)
	c.requireEqualReplicas()
	c.killNode(follower)
	c.startNode(follower)
	c.kernel.RunFor(time.Second)
	c.requireEqualReplicas()

	for i, test := range []struct {
		next          class.EventIndex
		snapshotCount int
	}{{0, 1}, {5, 1}, {1400, 0}} {
		late := c.addFrontend(link.NodeID(200 + i))
		late.state.Index = max(test.next, 1) - 1
		late.watchClass(test.next)
		c.kernel.RunFor(200 * time.Millisecond)
		if late.state.Index != 1501 || late.snapshotCount != test.snapshotCount {
			t.Errorf("watch from %d: at index %d after %d snapshots", test.next, late.state.Index, late.snapshotCount)
		}
	}
}

func TestDirectoryOperations(t *testing.T) {
	c := newTestCluster(t, 8, 3, 1<<10)
	c.faultRate = 0.1
	gateway, otherGateway := c.addGateway(50), c.addGateway(51)
	for id := class.ID(1); id <= testRoute.ID; id++ {
		record, err := gateway.createClass(fmt.Sprint("class", id))
		if err != nil || record.Route.ID != id || record.Route.Cores != testRoute.Cores {
			t.Fatalf("create class %d: %+v, %v", id, record, err)
		}
	}
	for _, id := range c.config.Directory {
		c.killNode(id)
	}
	if _, err := gateway.runByName(gateway.LookupClass, "class1"); !errors.Is(err, floorclient.ErrTimeout) {
		t.Errorf("lookup without replicas: %v", err)
	}
	for _, id := range c.config.Directory {
		c.startNode(id)
	}
	if record, err := otherGateway.createClass("class2"); !errors.Is(err, floorclient.ErrClassExists) || record.Route.ID != 2 {
		t.Errorf("second creation: %+v, %v", record, err)
	}
	if _, err := gateway.runByName(gateway.EndClass, "absent"); !errors.Is(err, floorclient.ErrClassNotFound) {
		t.Errorf("end of an unknown class: %v", err)
	}
	if _, err := gateway.createClass(""); !errors.Is(err, floorclient.ErrClassName) {
		t.Errorf("creation with an empty name: %v", err)
	}
	if record, err := gateway.runByName(gateway.EndClass, "class7"); err != nil || !record.Ended {
		t.Errorf("end: %+v, %v", record, err)
	}
	c.waitUntil(2*time.Second, "end event at the core", func() bool { return c.cores[0].state.Ended })
	if record, err := otherGateway.createClass("class7"); err != nil || record.Route.ID != 8 {
		t.Errorf("creation under an ended name: %+v, %v", record, err)
	}
	if records, err := runOperation(gateway, gateway.ListClasses); err != nil || len(records) != 7 || records[6].Route.ID != 8 {
		t.Errorf("list: %+v, %v", records, err)
	}
}
