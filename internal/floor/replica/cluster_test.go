package replica

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The test cluster has one region per floor node. Clients are in region 0, as is the first leader of shard 0.
const (
	oneWayDelay = 10 * time.Millisecond
	syncLatency = 2 * time.Millisecond
)

var testRoute = link.ClassRoute{ID: 7, Cores: link.Cores{101, 102}}

// reporter is the part of testing.T that a cluster needs. A test of a planted bug expects its failure.
type reporter interface {
	Helper()
	Fatalf(format string, values ...any)
}

type testCluster struct {
	// startsWithoutEpoch keeps the cores from opening the epoch that is otherwise event 1.
	startsWithoutEpoch bool
	t                  reporter
	kernel             *kernel.Kernel
	random             *rand.Rand
	config             Config
	nodes              map[link.NodeID]*Node
	disks              map[link.NodeID]*kernel.Disk
	cores              [2]*frontend
	people             []*person
	// faultRate is the probability that a message is lost, and again that it is duplicated or delayed.
	faultRate float64
	// maxMessageCount is 0 for no limit.
	messageCount, maxMessageCount int
	// maxLeaderTerm is the highest term in which a leader of shard 0 has sent a message.
	maxLeaderTerm uint64
	// crashes holds the nodes that die in the middle of a step.
	crashes   map[link.NodeID]*plannedCrash
	receivers map[link.NodeID]receiver
	// generations holds that of each ID's current machine, and predecessors the replaced machines that still run.
	generations  map[link.NodeID]uint64
	predecessors map[link.NodeID]*predecessor
	// faultKinds, if set, replaces the kinds of fault that a schedule draws for itself.
	faultKinds []faultKind
	// wrapDisk and alterNode, if set, plant a bug in each node that starts.
	wrapDisk  func(*kernel.Disk) link.Disk
	alterNode func(*Node)

	// events holds every event that a core has received, and reports each core's stamps for it.
	events  map[class.EventIndex]class.Event
	reports map[class.EventIndex][]timeline.ClassTime
	// logEpoch is that of the cores and the people.
	logEpoch link.LogEpoch
	// jobDuration is the least time that a node's background job takes.
	jobDuration time.Duration
	// pausePollInterval, if set, bounds how long after the end of a pause a job finishes.
	pausePollInterval time.Duration
	// machineDelays holds the time that each batch of a group's state machine takes.
	machineDelays map[floor.Group]time.Duration
	// getMachineTime, if set, returns the further time of the batch that a group starts.
	getMachineTime func(*group) time.Duration
	// releases holds the requests of cores, by sequence.
	releases []*trackedRequest
}

// plannedCrash loses every message of a node after the next sendCount, and then calls kill.
type plannedCrash struct {
	sendCount int
	kill      func()
}

// newTestCluster applies options before it starts the nodes.
func newTestCluster(t reporter, seed uint64, replicaCount, snapshotLogSize int, options ...func(*testCluster)) *testCluster {
	if test, isTest := t.(*testing.T); isTest && testing.Short() {
		test.Skip("-short omits the simulations, which run on one goroutine")
	}
	c := &testCluster{
		t: t, kernel: kernel.New(seed), random: rand.New(rand.NewPCG(seed, 1)),
		nodes: make(map[link.NodeID]*Node), disks: make(map[link.NodeID]*kernel.Disk), crashes: make(map[link.NodeID]*plannedCrash),
		receivers: make(map[link.NodeID]receiver), generations: make(map[link.NodeID]uint64),
		predecessors: make(map[link.NodeID]*predecessor),
		events:       make(map[class.EventIndex]class.Event), reports: make(map[class.EventIndex][]timeline.ClassTime),
	}
	var replicas []link.NodeID
	for region := range replicaCount {
		id := link.NodeID(region + 1)
		replicas = append(replicas, id)
		c.disks[id] = kernel.NewDisk(syncLatency)
		c.kernel.AddNode(id, region, kernel.Clock{Offset: time.Duration(region) * time.Second})
		for other := range region {
			c.kernel.SetRegionParams(other, region, netem.Params{Delay: oneWayDelay})
		}
	}
	c.config = Config{Shards: [][]link.NodeID{replicas, replicas}, Directory: replicas, SnapshotLogSize: snapshotLogSize}
	for _, option := range options {
		option(c)
	}
	for _, id := range replicas {
		c.startNode(id)
	}
	for i, id := range testRoute.Cores.GetNodes() {
		c.cores[i] = c.addFrontend(id)
		c.cores[i].isStamping = !c.startsWithoutEpoch
		c.cores[i].watchClass(0)
	}
	c.kernel.RunFor(time.Second)
	return c
}

func (c *testCluster) getClientConfig() floorclient.Config {
	return floorclient.Config{Sign: func([]byte) []uint64 { return []uint64{1} }, Shards: c.config.Shards, Directory: c.config.Directory}
}

func (c *testCluster) startNode(id link.NodeID) {
	host := c.kernel.GetNode(id).AddHost(0)
	config := c.config
	config.Self, config.Witness = id, &c.disks[id].Witness
	config.Generation, config.HasPredecessor = c.generations[id], config.HasPredecessor || c.generations[id] != 0
	var node *Node
	runAfter := func(delay time.Duration, work func(), finish func(timeline.Instant)) {
		// The work sees the entries that were applied meanwhile, as it would on another goroutine.
		var finishJob func()
		finishJob = func() {
			isPending := c.nodes[id] == node
			host.Call(func(now timeline.Instant) {
				isPending = false
				work()
				finish(now)
			})
			if isPending {
				// The node is paused.
				c.kernel.Schedule(c.kernel.GetTime()+cmp.Or(c.pausePollInterval, tickInterval), finishJob)
			}
		}
		c.kernel.Schedule(c.kernel.GetTime()+delay, finishJob)
	}
	config.RunJob = func(work func(), finish func(timeline.Instant)) {
		runAfter(c.jobDuration+time.Duration(c.random.Int64N(int64(syncLatency))), work, finish)
	}
	config.RunStateMachine = func(id floor.Group, work func(), finish func(timeline.Instant)) {
		delay := c.machineDelays[id]
		if c.getMachineTime != nil {
			delay += c.getMachineTime(node.groups[slices.IndexFunc(node.groups, func(g *group) bool { return g.id == id })])
		}
		if c.faultRate > 0 && c.random.Float64() < c.faultRate {
			delay += time.Duration(c.random.Int64N(int64(2 * campaignTimeout)))
			if c.random.IntN(2) == 0 {
				// Only the node's notice of the work is late.
				work()
				work = func() {}
			}
		}
		runAfter(delay, work, finish)
	}
	var disk link.Disk = c.disks[id]
	if c.wrapDisk != nil {
		disk = c.wrapDisk(c.disks[id])
	}
	node, err := NewNode(config, disk, faultyMesh{c, host, id}, rand.New(rand.NewPCG(c.random.Uint64(), 0)))
	if err != nil {
		c.t.Fatalf("start node %d: %v", id, err)
	}
	if c.alterNode != nil {
		c.alterNode(node)
	}
	c.nodes[id], c.receivers[id] = node, receiver{host: host, handler: node}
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

func encodeState(machine floor.StateMachine) []byte {
	var parts []floor.Part
	for _, id := range machine.ListParts(0) {
		parts = append(parts, machine.EncodePart(id))
	}
	return floor.EncodeBody(parts)
}

// isServing reports whether the node runs and has caught up in all groups.
func (c *testCluster) isServing(id link.NodeID) bool {
	return c.nodes[id] != nil && !slices.ContainsFunc(c.nodes[id].groups, func(g *group) bool { return !g.recovery.isCaughtUp })
}

// requireEqualReplicas waits until the running replicas have applied the same entries.
func (c *testCluster) requireEqualReplicas() {
	c.t.Helper()
	c.waitUntil(20*time.Second, "replicas catch up", func() bool {
		leader := c.nodes[c.findLeader()]
		for id, node := range c.nodes {
			for i, g := range node.groups {
				if leader == nil || !c.isServing(id) || g.appliedIndex != leader.groups[i].appliedIndex {
					return false
				}
			}
		}
		return true
	})
	for id, node := range c.nodes {
		for i, g := range node.groups {
			if !bytes.Equal(encodeState(g.machine), encodeState(c.nodes[c.findLeader()].groups[i].machine)) {
				c.t.Fatalf("safety: group %d: node %d differs from node %d", g.id, id, c.findLeader())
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
	id      link.NodeID
}

func (m faultyMesh) Send(to link.Address, message []byte) {
	c := m.cluster
	c.messageCount++
	if c.messageCount == c.maxMessageCount {
		c.t.Fatalf("the nodes have sent %d messages, which indicates a loop", c.messageCount)
	}
	if node := c.nodes[m.id]; node != nil && node.groups[0].election.isLeader {
		c.maxLeaderTerm = max(c.maxLeaderTerm, node.groups[0].hardState.GetTerm())
	}
	if crash := c.crashes[m.id]; crash != nil {
		crash.sendCount--
		if crash.sendCount == -1 {
			c.kernel.Schedule(c.kernel.GetTime(), crash.kill)
		}
		if crash.sendCount < 0 {
			return
		}
	}
	if c.divertToPredecessor(m.id, to, message) {
		return
	}
	if c.faultRate > 0 && c.random.Float64() < 3*c.faultRate {
		// The mesh reorders and repeats only rarely, but the protocol must not rely on that.
		if c.random.IntN(3) > 0 {
			c.deliverLater(m.id, to, slices.Clone(message))
		}
		if c.random.IntN(3) > 0 {
			return
		}
	}
	m.host.GetMesh().Send(to, message)
}

// deliverLater delays a message, possibly beyond a restart of its sender or of its receiver.
func (c *testCluster) deliverLater(from link.NodeID, to link.Address, message []byte) {
	limit := []time.Duration{80 * time.Millisecond, 2 * time.Second}[c.random.IntN(2)]
	c.kernel.Schedule(c.kernel.GetTime()+time.Duration(c.random.Int64N(int64(limit))), func() {
		if receiver, isKnown := c.receivers[to.Node]; isKnown {
			receiver.host.Call(func(now timeline.Instant) {
				receiver.handler.HandleMessage(now, link.Address{Node: from, Port: c.receivers[from].port}, message)
			})
		}
	})
}

// receiver is the newest incarnation of a node.
type receiver struct {
	host    *kernel.Host
	handler link.MessageHandler
	port    uint8
}

// frontend is the part of a relay or core that talks to floor control.
type frontend struct {
	*floorclient.Client
	cluster    *testCluster
	host       *kernel.Host
	id         link.NodeID
	isStamping bool
	stamps     wire.Stamps

	state         class.State
	events        []class.Event
	arrivals      map[class.EventIndex]timeline.ClassTime
	handCounts    []uint32
	snapshotCount int
}

func (c *testCluster) addFrontend(id link.NodeID) *frontend {
	c.kernel.AddNode(id, 0, kernel.Clock{})
	f := &frontend{cluster: c, id: id, arrivals: make(map[class.EventIndex]timeline.ClassTime)}
	f.startProcess()
	return f
}

func (f *frontend) startProcess() {
	c := f.cluster
	f.host, f.state = c.kernel.GetNode(f.id).AddHost(0), class.State{}
	f.Client = floorclient.New(c.getClientConfig(), faultyMesh{c, f.host, f.id}, f)
	c.receivers[f.id] = receiver{host: f.host, handler: f.Client}
	f.host.Start(f.Client)
}

func (f *frontend) watchClass(next class.EventIndex) {
	f.host.Call(func(now timeline.Instant) { f.Watch(now, f.cluster.getRoute(), next) })
}

func (f *frontend) HandleAnswer(_ timeline.Instant, origin link.ConnID, answer *class.Answer) {
	received := *answer
	if origin != 0 {
		f.cluster.runFaulty(0, func() { f.cluster.people[origin-1].handleAnswer(&received) })
	} else if releases := f.cluster.releases; len(releases) > 0 {
		tracked := releases[answer.Sequence-1]
		tracked.answer, tracked.latency, tracked.isCompleted = received, f.cluster.kernel.GetTime()-tracked.submitted, true
	}
}

func (f *frontend) HandleEvent(now timeline.Instant, id class.ID, event *class.Event) {
	if event.Index != f.state.Index+1 {
		f.cluster.t.Fatalf("safety: event %d follows event %d", event.Index, f.state.Index)
	}
	f.state.Apply(event)
	f.events = append(f.events, *event)
	unstamped := *event
	unstamped.Stamp = 0
	if known, isKnown := f.cluster.events[event.Index]; isKnown && !reflect.DeepEqual(known, unstamped) {
		f.cluster.t.Fatalf("safety: event %+v was %+v before", unstamped, known)
	}
	f.cluster.events[event.Index] = unstamped
	if f.isStamping && event.Stamp == 0 && f.state.Epoch.Index != 0 {
		// The stamp is the reference time of the event's arrival.
		f.arrivals[event.Index] = timeline.ClassTime(0).Add(f.cluster.kernel.GetTime())
		f.cluster.reports[event.Index] = append(f.cluster.reports[event.Index], f.arrivals[event.Index])
		f.stamps.Epoch, f.stamps.Index = f.state.Epoch.Index, event.Index
		f.stamps.Recent = append(f.stamps.Recent, wire.Stamp{Index: event.Index, Time: f.arrivals[event.Index]})
		f.ReportStamps(id, &f.stamps, true)
	}
}

func (f *frontend) HandleSnapshot(_ timeline.Instant, _ class.ID, data []byte) {
	state, err := class.DecodeState(data)
	if err != nil || state.Index < f.state.Index {
		f.cluster.t.Fatalf("safety: snapshot at %d after event %d: %v", state.Index, f.state.Index, err)
	}
	f.state = state
	f.snapshotCount++
}

// HandleProgress opens the first epoch. Both cores then report stamps as if they were the holder's.
func (f *frontend) HandleProgress(now timeline.Instant, update *floor.Update) {
	if f.isStamping && f.state.Epoch.Index == 0 {
		f.SendClaim(now, floor.EpochClaim{Class: update.Class, Holder: 1, Time: 1})
	}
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
	p.identity = link.Identity{Class: c.getRoute(), Role: role, User: user, Name: "Name of " + string(user), Session: 1}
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
	// A transmission belongs to a connection, and so cannot reach a restarted process.
	via := *p.frontend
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
	operation := class.BoardOperation{
		Kind: class.BoardDraw, StrokeID: strokeID, Width: 2, Points: []class.Point{{X: uint16(strokeID), Y: 1}},
	}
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
	gateway := &testGateway{
		Directory: floorclient.NewDirectory(c.getClientConfig(), faultyMesh{c, host, id}, c.random.Uint64()), cluster: c, host: host,
	}
	c.receivers[id] = receiver{host: host, handler: gateway.Directory, port: 3}
	host.Start(gateway.Directory)
	return gateway
}

// runOperation starts a directory operation and waits for its result.
func runOperation[T any](g *testGateway, start func(timeline.Instant, func(T, error))) (result T, err error) {
	callCount := 0
	g.startMerge()
	g.host.Call(func(now timeline.Instant) {
		start(now, func(value T, failure error) { result, err, callCount = value, failure, callCount+1 })
	})
	g.cluster.waitUntil(20*time.Second, "directory operation", func() bool { return callCount == 1 })
	return result, err
}

func (g *testGateway) createClass(name string) (directory.ClassRecord, error) {
	return runOperation(g, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		g.CreateClass(now, name, link.ClassRoute{Cores: testRoute.Cores}, done)
	})
}

func (g *testGateway) runByName(
	operation func(timeline.Instant, string, func(directory.ClassRecord, error)), name string,
) (directory.ClassRecord, error) {
	return runOperation(g, func(now timeline.Instant, done func(directory.ClassRecord, error)) { operation(now, name, done) })
}
