package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

// floorDelay applies in each direction after delayFloorPaths.
const floorDelay = 70 * time.Millisecond

func (c *cluster) delayFloorPaths(relays ...link.NodeID) {
	for _, id := range relays {
		c.GetNodePath(id, floorNode).SetParams(c.GetTime(), netem.Params{Delay: floorDelay})
		c.GetNodePath(floorNode, id).SetParams(c.GetTime(), netem.Params{Delay: floorDelay})
	}
}

func TestMoveToAnotherRelayDelaysNoAnswer(t *testing.T) {
	const newRelay, maxLatency = secondRelay + 1, 400 * time.Millisecond
	for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 40 * time.Millisecond {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			c.addRelay(newRelay)
			c.delayFloorPaths(firstRelay, secondRelay, newRelay)
			student := c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{
				Relays: []link.NodeID{firstRelay, secondRelay}, RelayDomains: map[link.NodeID]link.Domain{firstRelay: 1, secondRelay: 2},
				HandleRenewal: func(*wire.Notice) {},
			})
			c.RunFor(15 * time.Second)
			c.Schedule(c.GetTime()+offset, func() {
				c.relays[0].MoveViewers(c.gateway.GetInstant(), []wire.Endpoint{{Node: newRelay, Domain: 1}})
			})
			for end := c.GetTime() + 4*time.Second; c.GetTime() < end; {
				for _, kind := range []class.RequestKind{class.RequestRaiseHand, class.RequestLowerHand} {
					start := c.GetTime()
					student.commitRequest(class.Request{Kind: kind})
					if latency := c.GetTime() - start; latency > maxLatency {
						t.Errorf("the request at %v took %v, expected at most %v", start, latency, maxLatency)
					}
				}
			}
			if node, count := student.getNode(), c.relays[0].GetStats().ConnectionCount; node != newRelay || count != 0 {
				t.Errorf("the student is on node %d, expected %d; the first relay has %d connections, expected 0", node, newRelay, count)
			}
		})
	}
}

func TestFirstRequestOfARelayWaitsForNoSearch(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	c.delayFloorPaths(firstRelay)
	student := c.joinStudents(1, cleanLink)[0]
	start, maxLatency := c.GetTime(), 3*floorDelay
	student.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	if latency := c.GetTime() - start; latency > maxLatency {
		t.Errorf("the request took %v, expected at most %v", latency, maxLatency)
	}
}
