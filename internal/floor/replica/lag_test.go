package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestReplicaThatLacksCommittedEntriesIsNotServing(t *testing.T) {
	t.Parallel()
	for _, snapshotLogSize := range []int{0, 1} {
		c := newTestCluster(t, 37, 3, snapshotLogSize)
		c.setIsolated(3, true, true)
		c.addLargeClasses(3)
		committedIndex := c.getShardStatus(1).AppliedIndex
		c.setIsolated(3, false, false)
		c.waitUntil(10*time.Second, "service", func() bool { return c.getShardStatus(3).DescribeState() == "serving" })
		if index := c.nodes[3].groups[0].lastPosition.Index; index < committedIndex {
			t.Errorf("snapshotLogSize %d: node 3 serves at index %d, expected %d", snapshotLogSize, index, committedIndex)
		}
		c.requireEqualReplicas()
		teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		for id := range uint64(200) {
			teacher.submitRequest(newDraw(id))
			if c.kernel.RunFor(3 * time.Millisecond); c.getShardStatus(3).State != StateServing {
				t.Fatalf("a healthy follower has status %+v", c.getShardStatus(3))
			}
		}
	}
}

func TestLeaderNamesAFollowerWhoseEntriesArriveLate(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 40, 3, 0)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	for _, delay := range []time.Duration{maxFollowerLag / 4, 2 * maxFollowerLag, oneWayDelay} {
		c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: delay})
		for step := range 100 {
			teacher.requireAccepted(class.Request{Kind: class.RequestListHands})
			c.kernel.RunFor(100 * time.Millisecond)
			if lagging := c.getShardStatus(1).LaggingFollowers; step >= 60 && (len(lagging) > 0) != (delay > maxFollowerLag) {
				t.Fatalf("with a delay of %v, the lagging followers are %v", delay, lagging)
			}
		}
	}
}

// overtakingMesh delivers bulk messages at once, whatever the delay of the others.
type overtakingMesh struct{ faultyMesh }

func (m overtakingMesh) SendBulk(to link.Address, message []byte) {
	receiver := m.cluster.receivers[to.Node]
	m.cluster.kernel.Schedule(m.cluster.kernel.GetTime(), func() {
		receiver.host.Call(func(now timeline.Instant) { receiver.handler.HandleMessage(now, link.Address{Node: m.id}, message) })
	})
}

func TestFollowerLearnsThatItsEntriesArriveLate(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 41, 3, 0)
	c.nodes[1].mesh = overtakingMesh{faultyMesh{c, c.receivers[1].host, 1}}
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	for _, test := range []struct {
		delay    time.Duration
		expected State
	}{{2 * maxFollowerLag, StateLagging}, {oneWayDelay, StateServing}} {
		c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: test.delay})
		for step := range 100 {
			teacher.requireAccepted(class.Request{Kind: class.RequestListHands})
			if c.kernel.RunFor(100 * time.Millisecond); step >= 60 && c.getShardStatus(3).State != test.expected {
				t.Fatalf("with a delay of %v, the status is %+v", test.delay, c.getShardStatus(3))
			}
		}
	}
}
