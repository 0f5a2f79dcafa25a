package selection

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	stepDuration  = 10 * time.Millisecond
	roundTripTime = 40 * time.Millisecond
	tickInterval  = 40 * time.Millisecond
	pingInterval  = time.Second
)

// fakeNode is a parent, and its connection to the selector under test.
type fakeNode struct {
	network *fakeNetwork
	// heartbeat and state are what the node reports. Its heartbeats are lag behind the class clock.
	heartbeat wire.Heartbeat
	state     wire.ParentState
	lag       time.Duration
	// A node that is dead sends nothing, and one without a path repeats its last heartbeat.
	isDead, lacksPath bool
	handshakeDuration time.Duration

	dialCount         int
	isDialed          bool
	dialedAt, heardAt timeline.Instant
	observation       Observation
	received          wire.Heartbeat
}

func (n *fakeNode) Observe(timeline.Instant) Observation { return n.observation }

func (n *fakeNode) Close() { n.isDialed = false }

func (n *fakeNode) advance(now timeline.Instant, isActive bool) {
	o := &n.observation
	if !isActive || !o.IsOpen || o.State.IsFull {
		o.ActiveSince = 0
	} else if o.ActiveSince == 0 {
		o.ActiveSince = now
	}
	o.IsResponsive, o.IsReleased = o.IsOpen && now.Sub(n.heardAt) < 3*pingInterval, o.ActiveSince == 0
	isReachable := !n.isDead && !n.network.isLinkDown
	if !o.IsOpen {
		o.IsAnswered = isReachable && now.Sub(n.dialedAt) >= roundTripTime
		if o.IsAnswered && now.Sub(n.dialedAt) >= n.handshakeDuration {
			o.IsOpen, o.IsAnswered, o.IsResponsive, n.heardAt = true, false, true, now.Add(roundTripTime-pingInterval)
		}
		return
	}
	interval := pingInterval
	if o.ActiveSince != 0 && now.Sub(o.ActiveSince) >= roundTripTime {
		interval = tickInterval
	}
	if isReachable && now.Sub(n.heardAt) >= interval {
		n.sendHeartbeat(now)
	}
}

func (n *fakeNode) sendHeartbeat(now timeline.Instant) {
	o := &n.observation
	n.heardAt, o.State, o.RepeatedAt = now, n.state, now
	if classTime := timeline.ClassTime(now.Add(-n.lag)); !n.lacksPath && classTime > n.received.Time {
		n.received, o.HeartbeatAt = n.heartbeat, now
		n.received.Time = classTime
	}
}

// fakeNetwork drives a selector as its owner does: the primary and the parent on trial are active.
type fakeNetwork struct {
	Selector
	t          *testing.T
	now        timeline.Instant
	policy     Conditions
	nodes      map[link.NodeID]*fakeNode
	isLinkDown bool
	// trialCount counts the steps with a trial, and changeCount the changes of the primary.
	trialCount, changeCount int
}

// newViewer returns a viewer that has settled on relay 1, with relay 2 as its standby. The relays
// alternate between two domains.
func newViewer(t *testing.T, relayCount int) *fakeNetwork {
	n := newNetwork(t, Config{TreeParentCount: 2})
	for index := range relayCount {
		address := link.Address{Node: link.NodeID(index + 1)}
		n.addNode(Candidate{Address: address, Domain: link.Domain(1 + index%2), Cost: uint8(min(index, 1) + index%2)})
	}
	n.runFor(5 * time.Second)
	n.expectPrimary(1)
	n.trialCount, n.changeCount = 0, 0
	return n
}

// addCores adds the pinned nodes 11 to 13.
func (n *fakeNetwork) addCores() {
	for node := link.NodeID(11); node <= 13; node++ {
		n.addNode(Candidate{Address: link.Address{Node: node}, Tier: TierStage, IsPinned: true})
	}
}

func newNetwork(t *testing.T, config Config) *fakeNetwork {
	n := &fakeNetwork{t: t, now: timeline.Instant(0).Add(time.Minute), nodes: map[link.NodeID]*fakeNode{}}
	n.policy = Conditions{
		MaxAge: 200 * time.Millisecond, LateAge: 200 * time.Millisecond, MoveDelay: 10 * time.Second, MaxBackoffCount: 3,
	}
	config.MaxHopCount, config.StandbyDelay, config.Seed = 2, time.Second, 1
	config.MoveHoldTime = 300 * time.Millisecond
	config.Dial = func(c *Candidate) Connection {
		node := n.nodes[c.Address.Node]
		node.dialCount++
		node.isDialed, node.dialedAt, node.received = true, n.now, wire.Heartbeat{}
		node.observation = Observation{Heartbeat: &node.received, RoundTripTime: roundTripTime}
		return node
	}
	n.Selector = New(config)
	return n
}

func (n *fakeNetwork) addNode(candidate Candidate) {
	n.AddCandidate(candidate)
	n.nodes[candidate.Address.Node] = &fakeNode{
		network: n, handshakeDuration: 3 * roundTripTime,
		heartbeat: wire.Heartbeat{TeacherCore: 11, HasQuorum: true, Reach: wire.ReachCores},
	}
}

func (n *fakeNetwork) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; {
		n.now = n.now.Add(stepDuration)
		primary := n.GetPrimary()
		for _, parent := range n.GetParents() {
			parent.Connection.(*fakeNode).advance(n.now, parent == primary || parent == n.GetTrial())
		}
		n.Update(n.now, n.policy)
		if n.GetTrial() != nil {
			n.trialCount++
		}
		if primary != nil && n.GetPrimary() != primary {
			n.changeCount++
		}
	}
}

func (n *fakeNetwork) expectPrimary(expected link.NodeID) {
	n.t.Helper()
	if node := n.GetPrimary().Address.Node; node != expected {
		n.t.Fatalf("the primary is %d in state %d, expected %d", node, n.GetState(), expected)
	}
}

func (n *fakeNetwork) countDials() (count int) {
	for _, node := range n.nodes {
		count += node.dialCount
	}
	return count
}
