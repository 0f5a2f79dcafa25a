package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

func TestSpareFollowerSyncsOnceATickAndTakesOverWithinOne(t *testing.T) {
	t.Parallel()
	const handCount, extraDelay, maxBatchWait = 200, 3 * time.Millisecond, 7 * time.Millisecond
	for _, spare := range []link.NodeID{2, 3} {
		writeCounts := make(map[*kernel.Disk]*int)
		c := newTestCluster(t, 63, 3, 0, func(c *testCluster) {
			c.wrapDisk = func(disk *kernel.Disk) link.Disk {
				writeCounts[disk] = new(0)
				return countingDisk{disk, writeCounts[disk], new(0)}
			}
		})
		c.kernel.GetNodePath(1, spare).SetParams(c.kernel.GetTime(), netem.Params{Delay: oneWayDelay + extraDelay})
		c.kernel.RunFor(time.Second)
		raiseHands := func(maxLatency time.Duration) {
			t.Helper()
			var hands []*trackedRequest
			for range handCount {
				student := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", c.kernel.GetTime())), c.cores[0])
				hands = append(hands, student.submitRequest(class.Request{Kind: class.RequestRaiseHand, LinkQuality: class.LinkPoor}))
				c.kernel.RunFor(time.Second / handCount)
			}
			c.kernel.RunFor(time.Second)
			for index, hand := range hands {
				if !hand.isCompleted || hand.latency > maxLatency {
					t.Fatalf("hand %d has completed = %t after %v, expected within %v", index, hand.isCompleted, hand.latency, maxLatency)
				}
			}
		}
		writeCount, term := writeCounts[c.disks[spare]], c.getShardStatus(1).Term
		*writeCount = 0
		raiseHands(raftRound + maxBatchWait)
		if limit := int(time.Second/tickInterval) + 10; *writeCount > limit {
			t.Errorf("the spare node %d made %d writes, expected at most %d", spare, *writeCount, limit)
		}
		c.kernel.Schedule(c.kernel.GetTime()+time.Second/2, func() { c.killNode(2 + 3 - spare) })
		if raiseHands(raftRound + maxBatchWait + extraDelay + tickInterval); c.getShardStatus(1).Term != term {
			t.Errorf("the term went from %d to %d", term, c.getShardStatus(1).Term)
		}
	}
}
