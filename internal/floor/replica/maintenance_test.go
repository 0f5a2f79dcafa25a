package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestRollingRestartNeitherPostponesNorAdvancesTheArchival(t *testing.T) {
	for _, restartInterval := range []time.Duration{2 * time.Second, 30 * time.Second} {
		t.Run(fmt.Sprint(restartInterval), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 5, 3, 0)
			isInMemory := func() bool { return len(c.nodes[1].groups[0].machine.(shardMachine).ListEndedClasses()) > 0 }
			c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
			archivalTime := c.kernel.GetTime() + EndedClassLifetime
			c.kernel.RunFor(EndedClassLifetime / 3)
			for _, id := range []link.NodeID{1, 2, 3} {
				c.killNode(id)
				c.startNode(id)
				c.kernel.RunFor(restartInterval)
			}
			if c.kernel.RunFor(archivalTime - c.kernel.GetTime() - time.Second); !isInMemory() {
				t.Error("the class is archived before EndedClassLifetime")
			}
			if c.kernel.RunFor(3 * archivalCheckInterval); isInMemory() {
				t.Error("the class is still in memory after EndedClassLifetime")
			}
		})
	}
}

func TestStepOfOneReplicasMonotonicClockDoesNotAdvanceTheArchival(t *testing.T) {
	for _, id := range []link.NodeID{1, 2, 3} {
		t.Run(fmt.Sprint("node ", id), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 5, 3, 0)
			isInMemory := func() bool { return len(c.nodes[1].groups[0].machine.(shardMachine).ListEndedClasses()) > 0 }
			c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
			archivalTime := c.kernel.GetTime() + EndedClassLifetime
			c.kernel.RunFor(time.Minute)
			// A forward step of the clock equals a backward step of the stored instant.
			endTimes := c.nodes[id].groups[0].maintenance.endTimes
			endTimes[testRoute.ID] = endTimes[testRoute.ID].Add(-EndedClassLifetime)
			if c.kernel.RunFor(archivalTime - c.kernel.GetTime() - 2*archivalCheckInterval); !isInMemory() {
				t.Error("the class is archived before EndedClassLifetime")
			}
			if c.kernel.RunFor(4 * archivalCheckInterval); isInMemory() {
				t.Error("the class is still in memory after EndedClassLifetime")
			}
		})
	}
}
