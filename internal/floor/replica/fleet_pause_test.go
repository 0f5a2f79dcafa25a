package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// checkWritesAfterAFleetsWait pauses all floor nodes while 900 relays report visits, and returns an error if a stroke then takes over
// T20's 3 s. messageCost is a floor node's time for each message. With two workers and four shards, a relay has eight clients.
func checkWritesAfterAFleetsWait(t *testing.T, messageCost time.Duration) error {
	// Each simulated client stands for clientWeight real ones.
	const clientCount, clientWeight = 900 * 8, 20
	t.Parallel()
	c := newTestCluster(t, 68, 3, 0)
	teacher, clock := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), newClassClock()
	var relays []*frontend
	for index := range clientCount / clientWeight {
		relay := c.addFrontend(link.NodeID(200 + index))
		student := &link.Identity{Class: testRoute, User: class.UserID(fmt.Sprint("student ", index))}
		relay.host.Call(func(now timeline.Instant) { relay.StartVisit(now, 1, student, clock) })
		relays = append(relays, relay)
		c.kernel.RunFor(10 * time.Millisecond)
	}
	teacher.requireAccepted(newDraw(1))
	setPaused := func(setState func(*kernel.Process), isBlocked bool) {
		for _, id := range c.config.Directory {
			setState(c.kernel.GetNode(id))
			// The mesh queues no more for a silent peer.
			for _, relay := range relays {
				c.kernel.SetBlocked(c.kernel.GetNode(relay.id), c.kernel.GetNode(id), isBlocked)
			}
		}
	}
	setPaused((*kernel.Process).Pause, true)
	c.kernel.RunFor(12 * time.Second)
	for _, id := range c.config.Directory {
		c.receivers[id].host.SetCPUCost(kernel.CPUCost{Message: clientWeight * messageCost})
	}
	setPaused((*kernel.Process).Resume, false)
	stroke := teacher.submitRequest(newDraw(2))
	if c.kernel.RunFor(3 * time.Second); !stroke.isCompleted {
		return fmt.Errorf("with %v for each message, a stroke has no answer 3 s after the pause", messageCost)
	}
	return nil
}

func TestProbesOfAFleetDoNotDelayWritesAfterAPause(t *testing.T) {
	requireSuccess(t, checkWritesAfterAFleetsWait(t, 20*time.Microsecond))
}

func TestWritesOvertakeAFleetsReportsOnBusyCPUsAfterAPause(t *testing.T) {
	knownbug.ExpectFailure(t, "K134", checkWritesAfterAFleetsWait(t, 80*time.Microsecond))
}
