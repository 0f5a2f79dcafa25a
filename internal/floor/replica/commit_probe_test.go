package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func newClusterWithWallClock(t *testing.T) *testCluster {
	return newTestCluster(t, 5, 3, 0, func(c *testCluster) {
		c.config.ObserveConditions = func() floor.Conditions {
			return floor.Conditions{UnixSeconds: 1_800_000_000 + uint32(c.kernel.GetTime()/time.Second)}
		}
	})
}

func TestPromotionIsRefusedASecondAfterAMajoritysDisksStall(t *testing.T) {
	// The delays cover the interval between two ticks.
	for delay := time.Duration(0); delay < time.Second; delay += 200 * time.Millisecond {
		t.Run(fmt.Sprint("stall after ", delay), func(t *testing.T) {
			t.Parallel()
			c := newClusterWithWallClock(t)
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			c.kernel.RunFor(2*time.Second + delay)
			teacher.requireAccepted(newInvite("before"))
			leader := c.findLeader()
			for id, disk := range c.disks {
				disk.SetFull(id != leader)
			}
			c.kernel.RunFor(time.Second)
			promotion := teacher.submitRequest(newInvite("during"))
			if c.kernel.RunFor(500 * time.Millisecond); promotion.answer.Refusal != class.RefusalNoQuorum {
				t.Errorf("the promotion has the answer %+v after 500 ms, expected RefusalNoQuorum", promotion.answer)
			}
		})
	}
}

func TestNoCommitIsOverdueInAnIdleShard(t *testing.T) {
	c := newClusterWithWallClock(t)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newInvite("student"))
	c.kernel.RunFor(time.Second)
	leader := c.nodes[c.findLeader()].groups[0]
	for range 500 {
		c.kernel.RunFor(10 * time.Millisecond)
		probe := &leader.maintenance.commitProbe
		if !probe.isActive || probe.getCommitAge(c.receivers[c.findLeader()].host.GetInstant(), leader) >= 600*time.Millisecond {
			t.Fatalf("at %v the probe is %+v, expected an active one with a recent commit", c.kernel.GetTime(), probe)
		}
	}
}

// A leader with a stalled disk stops answering, or hands over to one that never commits.
func TestPromotionIsRefusedASecondAfterTheLeadersDiskAndThenAMajoritysStall(t *testing.T) {
	for lead := time.Duration(0); lead < time.Second; lead += 20 * time.Millisecond {
		t.Run(fmt.Sprint("the leader's stalls earlier by ", lead), func(t *testing.T) {
			t.Parallel()
			c := newClusterWithWallClock(t)
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			c.kernel.RunFor(2 * time.Second)
			c.disks[c.findLeader()].SetFull(true)
			for end := c.kernel.GetTime() + lead; c.kernel.GetTime() <= end; c.kernel.RunFor(20 * time.Millisecond) {
				teacher.submitRequest(class.Request{Kind: class.RequestLowerAllHands})
			}
			for _, disk := range c.disks {
				disk.SetFull(true)
			}
			c.kernel.RunFor(time.Second)
			promotion := teacher.submitRequest(newInvite("during"))
			if c.kernel.RunFor(500 * time.Millisecond); promotion.answer.Refusal != class.RefusalNoQuorum {
				t.Errorf("the promotion has the answer %+v after 500 ms, expected RefusalNoQuorum", promotion.answer)
			}
		})
	}
}
