package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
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

func TestRestartOfAllReplicasDoesNotPostponeTheArchival(t *testing.T) {
	for name, test := range map[string]struct{ restartDelay, outage, expectedDelay time.Duration }{
		"early restart": {time.Minute, 0, EndedClassLifetime},
		// The expectedDelay of this case is only an upper bound.
		"long outage":  {time.Minute, time.Hour, EndedClassLifetime + time.Hour},
		"late restart": {EndedClassLifetime - time.Second, 0, EndedClassLifetime - time.Second + minRestartLifetime},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 5, 3, 0)
			isInMemory := func() bool { return len(c.nodes[1].groups[0].machine.(shardMachine).ListEndedClasses()) > 0 }
			c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
			archivalTime := c.kernel.GetTime() + test.expectedDelay
			c.kernel.RunFor(test.restartDelay)
			for _, id := range c.config.Directory {
				c.killNode(id)
			}
			c.kernel.RunFor(test.outage)
			for _, id := range c.config.Directory {
				c.startNode(id)
			}
			if c.kernel.RunUntil(archivalTime - time.Second); test.outage > 0 {
				// A fix must still give late reports the time to arrive (K105).
				var err error
				if isInMemory() {
					err = errors.New("the whole outage postpones the archival")
				}
				knownbug.ExpectFailure(t, "K270", err)
			} else if !isInMemory() {
				t.Errorf("the class is archived within %s of its end", test.expectedDelay)
			}
			if c.kernel.RunUntil(archivalTime + 3*archivalCheckInterval); isInMemory() {
				t.Errorf("the class is still in memory %s after its end", test.expectedDelay+3*archivalCheckInterval)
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
			if c.kernel.RunUntil(archivalTime - time.Second); !isInMemory() {
				t.Error("the class is archived before EndedClassLifetime")
			}
			if c.kernel.RunUntil(archivalTime + 2*archivalCheckInterval); isInMemory() {
				t.Error("the class is still in memory after EndedClassLifetime")
			}
		})
	}
}
