package classtest

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

const subtreeNode link.NodeID = 100

// countingNetwork counts a client's connection attempts.
type countingNetwork struct {
	link.Network
	dialCount int
}

func (n *countingNetwork) Dial(target link.Address, route link.ClassRoute) link.ConnID {
	n.dialCount++
	return n.Network.Dial(target, route)
}

// handSource submits the requests of students who have no client.
type handSource struct {
	*floorclient.Client
	host  *kernel.Host
	route link.ClassRoute
}

// connectSubtree adds a node that subscribes to parent, and its connection to floor control.
func (c *cluster) connectSubtree(parent link.NodeID) (*rawClient, *handSource) {
	process := c.AddNode(subtreeNode, 0, c.clock)
	r := &rawClient{client: client{cluster: c, process: process, host: process.AddHost(0)}}
	r.upstream = stream.NewUpstream(stream.NewHost(r.host.GetNetwork()), c.route, r)
	r.source = r.upstream.AddSource(link.Address{Node: parent}, stream.Policy{IsProvisioned: true})
	r.source.SetDemand(stream.Demand{Active: true, Delay: time.Second})
	r.host.Start(r)
	hands := &handSource{host: process.AddHost(1), route: c.route}
	hands.Client = floorclient.New(floorConfig, hands.host.GetMesh(), discardingSink{})
	hands.host.Start(hands.Client)
	return r, hands
}

// raiseHands raises the hands of the students with the numbers from first to before end.
func (s *handSource) raiseHands(first, end int) {
	s.host.Call(func(now timeline.Instant) {
		for number := first; number < end; number++ {
			author := link.Identity{Class: s.route, Role: link.RoleStudent, User: class.UserID(fmt.Sprint("remote-", number)), Session: 1}
			s.Submit(now, link.ConnID(number+1), &author, class.Request{Kind: class.RequestRaiseHand, Sequence: 1})
		}
	})
}

type discardingSink struct{}

func (discardingSink) HandleAnswer(timeline.Instant, link.ConnID, *class.Answer) {}
func (discardingSink) HandleEvent(timeline.Instant, class.ID, *class.Event)      {}
func (discardingSink) HandleSnapshot(timeline.Instant, class.ID, []byte)         {}
func (discardingSink) HandleProgress(timeline.Instant, *floor.Update)            {}
func (discardingSink) HandleHandCount(timeline.Instant, class.ID, uint32)        {}
