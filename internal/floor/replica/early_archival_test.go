package replica

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestStepOfTheLeadersMonotonicClockLeavesAnEndedClassItsWholeLifetime(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, 3, 0)
	c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	archivalTime := c.kernel.GetTime() + EndedClassLifetime
	c.kernel.RunFor(time.Minute)
	for _, node := range c.nodes {
		if group := node.groups[0]; group.isCurrentLeader() {
			// A forward step of the clock equals a backward step of the stored instant.
			group.maintenance.endTimes[testRoute.ID] = group.maintenance.endTimes[testRoute.ID].Add(-EndedClassLifetime)
		}
	}
	c.kernel.RunFor(archivalTime - c.kernel.GetTime() - time.Second)
	var err error
	if len(c.nodes[1].groups[0].machine.(shardMachine).ListEndedClasses()) == 0 {
		err = errors.New("the class is archived before EndedClassLifetime")
	}
	knownbug.ExpectFailure(t, "K146", err)
}
