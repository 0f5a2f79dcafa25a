package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// stallNode pauses the node once in each period until end, at a phase of its own, for a time from minStall to maxStall.
func (c *testCluster) stallNode(id link.NodeID, period, minStall, maxStall, end time.Duration) {
	process := c.kernel.GetNode(id)
	for at := c.kernel.GetTime() + time.Duration(c.random.Int64N(int64(period))); at < end; at += period {
		c.kernel.Schedule(at, process.Pause)
		c.kernel.Schedule(at+minStall+time.Duration(c.random.Int64N(int64(maxStall-minStall)+1)), process.Resume)
	}
}

func (c *testCluster) listTerms() (terms []uint64) {
	for index := range c.nodes[c.findLeader()].groups {
		var term uint64
		for _, node := range c.nodes {
			term = max(term, node.GetStatus()[index].Term)
		}
		terms = append(terms, term)
	}
	return terms
}

func TestStallsOfEveryNodeCauseAtMostOneElectionAndADeadLeaderIsStillReplaced(t *testing.T) {
	t.Parallel()
	const duration = 30 * time.Second
	for seed := range uint64(12) {
		c := newTestCluster(t, 290+seed, 3+2*int(seed%2), 0)
		teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		minStall := time.Duration([]int{50, 100, 400}[seed%3]) * time.Millisecond
		teacher.requireAccepted(newDraw(1))
		initialTerms, end := c.listTerms(), c.kernel.GetTime()+duration
		for _, id := range c.config.Directory {
			c.stallNode(id, time.Second, minStall, 400*time.Millisecond, end)
		}
		for c.kernel.GetTime() < end {
			teacher.requireAccepted(newDraw(uint64(len(teacher.requests) + 1)))
			c.kernel.RunFor(300 * time.Millisecond)
		}
		for index, term := range c.listTerms() {
			if term > initialTerms[index]+1 {
				t.Errorf("seed %d: group %d had %d elections, expected at most 1", seed, index, term-initialTerms[index])
			}
		}
		c.kernel.RunFor(500 * time.Millisecond)
		c.killNode(c.findLeader())
		if stroke := teacher.requireAccepted(newDraw(1000)); stroke.latency > 3*time.Second {
			t.Errorf("seed %d: a stroke took %v after the leader's death, expected at most 3 s", seed, stroke.latency)
		}
	}
}

func TestTimeoutsShrinkAgainAfterStalls(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 291, 3, 0)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	c.stallNode(c.findLeader(), time.Second, 400*time.Millisecond, 400*time.Millisecond, c.kernel.GetTime()+2*time.Second)
	c.kernel.RunFor(2*delayPeriod + 2*delayReportLifetime)
	c.killNode(c.findLeader())
	if stroke := teacher.requireAccepted(newDraw(1)); stroke.latency > 500*time.Millisecond {
		t.Errorf("a stroke took %v after the leader's death, expected at most 500 ms", stroke.latency)
	}
}

func TestSlowLeaderHandsOverAndReturnsAfterAGrowingBackoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 292, 3, 0)
	c.kernel.RunFor(6 * time.Second)
	slow := c.findLeader()
	// The node exhausts its CPU quota only while it leads.
	var throttleNode func()
	throttleNode = func() {
		if c.getShardStatus(slow).IsLeader {
			c.kernel.GetNode(slow).Pause()
			c.kernel.Schedule(c.kernel.GetTime()+50*time.Millisecond, c.kernel.GetNode(slow).Resume)
		}
		c.kernel.Schedule(c.kernel.GetTime()+70*time.Millisecond, throttleNode)
	}
	throttleNode()
	for _, backoff := range []time.Duration{minReturnBackoff, 2 * minReturnBackoff} {
		c.waitUntil(10*time.Second, "the handover", func() bool { return c.findLeader() != slow && c.findLeader() != 0 })
		term := c.getShardStatus(c.findLeader()).Term
		if c.kernel.RunFor(backoff - time.Second); c.getShardStatus(c.findLeader()).Term != term {
			t.Fatalf("the leader has changed within the backoff of %v", backoff)
		}
		c.waitUntil(10*time.Second, "the return", func() bool { return c.findLeader() == slow })
	}
}

// withholdCPU makes a busy host take about 40% of the node's time until end, in slices of about 10 ms, and of 60 to 120 ms once a second.
func (c *testCluster) withholdCPU(id link.NodeID, end time.Duration) {
	const meanSlice, meanRunTime, longSliceShare = 8 * time.Millisecond, 16 * time.Millisecond, 0.03
	process := c.kernel.GetNode(id)
	for at := c.kernel.GetTime(); at < end; at += time.Duration(c.random.ExpFloat64()*float64(meanRunTime)) + time.Microsecond {
		slice := time.Duration(c.random.ExpFloat64()*float64(meanSlice)) + time.Microsecond
		if c.random.Float64() < longSliceShare {
			slice = time.Duration(60+c.random.IntN(60)) * time.Millisecond
		}
		c.kernel.Schedule(at, process.Pause)
		at += slice
		c.kernel.Schedule(at, process.Resume)
	}
}
