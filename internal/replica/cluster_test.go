package replica

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floorclient"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/netem"
	"zuhra.academy/classroom/internal/sim/kernel"
	"zuhra.academy/classroom/internal/timeline"
)

// The test cluster has one region per floor node. Clients are in region 0, as is the first leader of shard 0.
const (
	oneWayDelay = 10 * time.Millisecond
	syncLatency = 2 * time.Millisecond
)

var testRoute = link.ClassRoute{ID: 7, Cores: [2]link.NodeID{101, 102}}

type testCluster struct {
	t      *testing.T
	kernel *kernel.Kernel
	random *rand.Rand
	config Config
	nodes  map[link.NodeID]*Node
	disks  map[link.NodeID]*MemoryDisk
	cores  [2]*frontend
	people []*person
	// faultRate is the probability that a message is lost, and again that it is duplicated or delayed.
	faultRate float64
}

func newTestCluster(t *testing.T, seed uint64, replicaCount, snapshotLogSize int) *testCluster {
	c := &testCluster{
		t: t, kernel: kernel.New(seed), random: rand.New(rand.NewPCG(seed, 1)),
		nodes: make(map[link.NodeID]*Node), disks: make(map[link.NodeID]*MemoryDisk),
	}
	var replicas []link.NodeID
	for region := range replicaCount {
		id := link.NodeID(region + 1)
		replicas = append(replicas, id)
		c.disks[id] = NewMemoryDisk(syncLatency)
		c.kernel.AddNode(id, region, kernel.Clock{Offset: time.Duration(region) * time.Second})
		for other := range region {
			c.kernel.SetRegionParams(other, region, netem.Params{Delay: oneWayDelay})
		}
	}
	c.config = Config{Shards: [][]link.NodeID{replicas, replicas}, Directory: replicas, SnapshotLogSize: snapshotLogSize}
	for _, id := range replicas {
		c.startNode(id)
	}
	for i, id := range testRoute.Cores {
		c.cores[i] = c.addFrontend(id)
		c.cores[i].isStamping = true
		c.cores[i].watchClass(0)
	}
	c.kernel.RunFor(time.Second)
	return c
}

func (c *testCluster) getClientConfig() floorclient.Config {
	return floorclient.Config{Shards: c.config.Shards, Directory: c.config.Directory}
}

func (c *testCluster) startNode(id link.NodeID) {
	host := c.kernel.GetNode(id).AddHost(0)
	config := c.config
	config.Self = id
	node, err := NewNode(config, c.disks[id], faultyMesh{c, host}, rand.New(rand.NewPCG(c.random.Uint64(), 0)))
	if err != nil {
		c.t.Fatalf("start node %d: %v", id, err)
	}
	c.nodes[id] = node
	host.Start(node)
}

func (c *testCluster) killNode(id link.NodeID) {
	c.kernel.GetNode(id).Kill()
	delete(c.nodes, id)
}

// findLeader returns the running leader of shard 0 with the highest term, or 0.
func (c *testCluster) findLeader() link.NodeID {
	var leader link.NodeID
	var term uint64
	for id, node := range c.nodes {
		if status := node.GetStatus()[0]; status.IsLeader && status.Term > term {
			leader, term = id, status.Term
		}
	}
	return leader
}

// setIsolated blocks or unblocks the traffic between id and the other floor nodes.
func (c *testCluster) setIsolated(id link.NodeID, isInbound, isOutbound bool) {
	for _, other := range c.config.Directory {
		if other != id {
			c.kernel.SetBlocked(c.kernel.GetNode(other), c.kernel.GetNode(id), isInbound)
			c.kernel.SetBlocked(c.kernel.GetNode(id), c.kernel.GetNode(other), isOutbound)
		}
	}
}

// waitUntil runs until isDone holds, and returns the virtual time that this took.
func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := c.kernel.GetTime()
	for !isDone() {
		if c.kernel.GetTime()-start > timeout {
			c.t.Fatalf("%s: not within %v", description, timeout)
		}
		c.kernel.RunFor(time.Millisecond)
	}
	return c.kernel.GetTime() - start
}

func (c *testCluster) requireEqualReplicas() {
	c.t.Helper()
	for id, node := range c.nodes {
		for i, g := range node.groups {
			if !bytes.Equal(g.machine.EncodeSnapshot(), c.nodes[c.findLeader()].groups[i].machine.EncodeSnapshot()) {
				c.t.Fatalf("group %d: node %d differs from node %d", g.id, id, c.findLeader())
			}
		}
	}
}

// runFaulty runs action once after minDelay or, at the cluster's fault rate, later or twice.
func (c *testCluster) runFaulty(minDelay time.Duration, action func()) {
	delays := []time.Duration{minDelay}
	if c.random.Float64() < c.faultRate {
		delays[0] += time.Duration(c.random.Int64N(int64(80 * time.Millisecond)))
	}
	if c.random.Float64() < c.faultRate {
		delays = append(delays, time.Duration(c.random.Int64N(int64(2*time.Second))))
	}
	for _, delay := range delays {
		c.kernel.Schedule(c.kernel.GetTime()+delay, action)
	}
}

type faultyMesh struct {
	cluster *testCluster
	host    *kernel.Host
}

func (m faultyMesh) Send(to link.Address, message []byte) {
	if m.cluster.faultRate == 0 {
		m.host.GetMesh().Send(to, message)
	} else if m.cluster.random.Float64() >= m.cluster.faultRate {
		m.cluster.runFaulty(0, func() {
			m.host.Call(func(timeline.Instant) { m.host.GetMesh().Send(to, slices.Clone(message)) })
		})
	}
}

// frontend is the part of a relay or core that talks to floor control.
type frontend struct {
	*floorclient.Client
	cluster    *testCluster
	host       *kernel.Host
	isStamping bool

	state         class.State
	events        []class.Event
	arrivals      map[class.EventIndex]timeline.ClassTime
	handCounts    []uint32
	snapshotCount int
}

func (c *testCluster) addFrontend(id link.NodeID) *frontend {
	f := &frontend{cluster: c, host: c.kernel.AddNode(id, 0, kernel.Clock{}).AddHost(0), arrivals: make(map[class.EventIndex]timeline.ClassTime)}
	f.Client = floorclient.New(c.getClientConfig(), faultyMesh{c, f.host}, f)
	f.host.Start(f.Client)
	return f
}

func (f *frontend) watchClass(next class.EventIndex) {
	f.host.Call(func(now timeline.Instant) { f.Watch(now, testRoute, next) })
}

func (f *frontend) HandleAnswer(_ timeline.Instant, origin link.ConnID, answer *class.Answer) {
	received := *answer
	if origin != 0 {
		f.cluster.runFaulty(0, func() { f.cluster.people[origin-1].handleAnswer(&received) })
	}
}

func (f *frontend) HandleEvent(now timeline.Instant, id class.ID, event *class.Event) {
	if event.Index != f.state.Index+1 {
		f.cluster.t.Fatalf("event %d follows event %d", event.Index, f.state.Index)
	}
	f.state.Apply(event)
	f.events = append(f.events, *event)
	if f.isStamping && event.Stamp == 0 {
		// The stamp is the reference time of the event's arrival.
		f.arrivals[event.Index] = timeline.ClassTime(0).Add(f.cluster.kernel.GetTime())
		f.ReportStamps(now, id, event.Index, []timeline.ClassTime{f.arrivals[event.Index]})
	}
}

func (f *frontend) HandleSnapshot(_ timeline.Instant, _ class.ID, data []byte) {
	state, err := class.DecodeState(data)
	if err != nil || state.Index < f.state.Index {
		f.cluster.t.Fatalf("snapshot at %d after event %d: %v", state.Index, f.state.Index, err)
	}
	f.state = state
	f.snapshotCount++
}

func (f *frontend) HandleHandCount(_ timeline.Instant, _ class.ID, count uint32) {
	f.handCounts = append(f.handCounts, count)
}

// person is the part of a client that makes requests.
type person struct {
	cluster  *testCluster
	identity link.Identity
	conn     link.ConnID
	frontend *frontend
	outbox   class.Outbox
	// wakeAt is the deadline for which a call of sendDue is scheduled.
	wakeAt   timeline.Instant
	requests []*trackedRequest
}

type trackedRequest struct {
	request                 class.Request
	submitted               time.Duration
	answer                  class.Answer
	firstLatency, latency   time.Duration
	wasPending, isCompleted bool
}

func (c *testCluster) addPerson(role link.Role, user class.UserID, via *frontend) *person {
	p := &person{cluster: c, frontend: via, conn: link.ConnID(len(c.people) + 1)}
	p.identity = link.Identity{Class: testRoute, Role: role, User: user, Name: "Name of " + string(user), Session: 1}
	c.people = append(c.people, p)
	return p
}

func (p *person) getNow() timeline.Instant { return kernel.Origin.Add(p.cluster.kernel.GetTime()) }

func (p *person) submitRequest(request class.Request) *trackedRequest {
	if _, err := p.outbox.Add(p.getNow(), request); err != nil {
		p.cluster.t.Fatalf("add request of %s: %v", p.identity.User, err)
	}
	tracked := &trackedRequest{request: request, submitted: p.cluster.kernel.GetTime()}
	p.requests = append(p.requests, tracked)
	p.sendDue()
	return tracked
}

func (p *person) sendDue() {
	via := p.frontend
	for _, request := range p.outbox.TakeDue(p.getNow()) {
		p.cluster.runFaulty(0, func() {
			via.host.Call(func(now timeline.Instant) { via.Submit(now, p.conn, &p.identity, request) })
		})
	}
	if deadline := p.outbox.GetDeadline(); deadline != timeline.Never && deadline != p.wakeAt {
		p.wakeAt = deadline
		p.cluster.kernel.Schedule(deadline.Sub(kernel.Origin), p.sendDue)
	}
}

// submitUntracked bypasses the outbox, and discards the answer.
func (p *person) submitUntracked(request class.Request) {
	p.frontend.host.Call(func(now timeline.Instant) { p.frontend.Submit(now, 0, &p.identity, request) })
}

func (p *person) handleAnswer(answer *class.Answer) {
	if p.outbox.HandleAnswer(answer) {
		tracked := p.requests[answer.Sequence-1]
		tracked.answer, tracked.latency = *answer, p.cluster.kernel.GetTime()-tracked.submitted
		if !tracked.wasPending {
			tracked.firstLatency = tracked.latency
		}
		tracked.isCompleted = answer.Outcome != class.OutcomePending
		tracked.wasPending = tracked.wasPending || !tracked.isCompleted
	}
	p.sendDue()
}

func (p *person) isIdle() bool { return p.outbox.GetDeadline() == timeline.Never }

// requireAccepted submits request and waits for its acceptance.
func (p *person) requireAccepted(request class.Request) *trackedRequest {
	p.cluster.t.Helper()
	tracked := p.submitRequest(request)
	p.cluster.waitUntil(5*time.Second, "answer", func() bool { return tracked.isCompleted })
	if tracked.answer.Outcome != class.OutcomeAccepted {
		p.cluster.t.Fatalf("request %+v: answer is %+v, expected acceptance", request, tracked.answer)
	}
	return tracked
}

func newDraw(strokeID uint64) class.Request {
	operation := class.BoardOperation{Kind: class.BoardDraw, StrokeID: strokeID, Width: 2, Points: []class.Point{{X: uint16(strokeID), Y: 1}}}
	return class.Request{Kind: class.RequestBoard, Board: operation}
}

func newInvite(user class.UserID) class.Request {
	return class.Request{Kind: class.RequestInvite, User: user}
}

type testGateway struct {
	*floorclient.Directory
	cluster *testCluster
	host    *kernel.Host
}

func (c *testCluster) addGateway(id link.NodeID) *testGateway {
	host := c.kernel.AddNode(id, 0, kernel.Clock{}).AddHost(3)
	gateway := &testGateway{Directory: floorclient.NewDirectory(c.getClientConfig(), faultyMesh{c, host}, c.random.Uint64()), cluster: c, host: host}
	host.Start(gateway.Directory)
	return gateway
}

// runOperation starts a directory operation and waits for its result.
func runOperation[T any](g *testGateway, start func(timeline.Instant, func(T, error))) (result T, err error) {
	callCount := 0
	g.host.Call(func(now timeline.Instant) {
		start(now, func(value T, failure error) { result, err, callCount = value, failure, callCount+1 })
	})
	g.cluster.waitUntil(20*time.Second, "directory operation", func() bool { return callCount == 1 })
	return result, err
}

func (g *testGateway) createClass(name string) (floor.ClassRecord, error) {
	return runOperation(g, func(now timeline.Instant, done func(floor.ClassRecord, error)) {
		g.CreateClass(now, name, testRoute, done)
	})
}

func (g *testGateway) runByName(operation func(timeline.Instant, string, func(floor.ClassRecord, error)), name string) (floor.ClassRecord, error) {
	return runOperation(g, func(now timeline.Instant, done func(floor.ClassRecord, error)) { operation(now, name, done) })
}
