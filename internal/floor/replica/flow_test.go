package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// These tests are `make bench-floor` in virtual time. They have its five replicas and 900 workers, but fewer requests on slower CPUs.

const (
	fleetWorkerCount = 900
	// A floor node at full speed takes fleetMessageCost for a message that it receives, and its state machine takes entryCost for a log
	// entry and byteCost for each of its bytes.
	fleetMessageCost, entryCost, byteCost = 25 * time.Microsecond, 10 * time.Microsecond, 60 * time.Nanosecond
	t22Latency                            = 500 * time.Millisecond
)

// fleetWorker is a relay's worker whose students each make one request.
type fleetWorker struct {
	floorclient.Sink
	client   *floorclient.Client
	host     *kernel.Host
	cluster  *testCluster
	requests []*trackedRequest
}

func (w *fleetWorker) HandleAnswer(_ timeline.Instant, origin link.ConnID, answer *class.Answer) {
	if origin == 0 || answer.Outcome == class.OutcomePending {
		return
	}
	if tracked := w.requests[origin-1]; !tracked.isCompleted {
		tracked.answer, tracked.latency, tracked.isCompleted = *answer, w.cluster.kernel.GetTime()-tracked.submitted, true
	}
}

// submitRequest repeats a new student's request as a class.Outbox does.
func (w *fleetWorker) submitRequest(route link.ClassRoute, user class.UserID, request class.Request) *trackedRequest {
	k := w.cluster.kernel
	tracked := &trackedRequest{request: request, submitted: k.GetTime()}
	tracked.request.Sequence = 1
	w.requests = append(w.requests, tracked)
	conn, student := link.ConnID(len(w.requests)), link.Identity{Class: route, Role: link.RoleStudent, User: user, Session: 1 << 60}
	student.Name, tracked.request.HasCleanLink = "Name of "+string(user), conn%3 != 0
	var sendAttempt func()
	sendAttempt = func() {
		if !tracked.isCompleted {
			w.host.Call(func(now timeline.Instant) { w.client.Submit(now, conn, &student, tracked.request) })
			tracked.request.Attempt++
			k.Schedule(k.GetTime()+class.RepeatInterval, sendAttempt)
		}
	}
	sendAttempt()
	return tracked
}

// slowReader reads a node's messages one after the other, and takes cost for each. Those of other replicas get no priority.
type slowReader struct {
	*Node
	kernel *kernel.Kernel
	host   *kernel.Host
	cost   time.Duration
	unread []inboundMessage
}

func (r *slowReader) HandleMessage(_ timeline.Instant, from link.Address, data []byte) {
	r.unread = append(r.unread, inboundMessage{from: from, data: data})
	if len(r.unread) == 1 {
		r.kernel.Schedule(r.kernel.GetTime()+r.cost, r.readMessage)
	}
}

// readMessage makes no progress while the node is paused.
func (r *slowReader) readMessage() {
	message, isRead := r.unread[0], false
	r.host.Call(func(now timeline.Instant) {
		r.Node.HandleMessage(now, message.from, message.data)
		isRead = true
	})
	delay := time.Millisecond
	if isRead {
		r.unread, delay = r.unread[1:], r.cost
	}
	if len(r.unread) > 0 {
		r.kernel.Schedule(r.kernel.GetTime()+delay, r.readMessage)
	}
}

// fleet is a cluster with the workers of a large class.
type fleet struct {
	*testCluster
	workers      []*fleetWorker
	teacher      *person
	studentCount int
}

// newFleet returns a fleet whose workers have each reported visits twice. Its floor nodes read messages readSlowdown times slower than
// normal, and apply entries machineSlowdown times slower.
func newFleet(t *testing.T, seed uint64, readSlowdown, machineSlowdown int) *fleet {
	t.Parallel()
	f := &fleet{testCluster: newTestCluster(t, seed, 5, 0)}
	f.pausePollInterval = time.Millisecond
	f.teacher = f.addPerson(link.RoleTeacher, "teacher", f.cores[0])
	clock := newClassClock()
	for index := range fleetWorkerCount {
		host := f.kernel.AddNode(link.NodeID(200+index), index%5, kernel.Clock{}).AddHost(0)
		w := &fleetWorker{host: host, cluster: f.testCluster}
		w.client, f.workers = floorclient.New(f.getClientConfig(), host.GetMesh(), w), append(f.workers, w)
		host.Start(w.client)
	}
	for conn := link.ConnID(1); conn <= 2; conn++ {
		for index, w := range f.workers {
			visitor := &link.Identity{Class: testRoute, User: class.UserID(fmt.Sprint("visitor-", index, "-", conn))}
			w.host.Call(func(now timeline.Instant) { w.client.StartVisit(now, conn, visitor, clock) })
			f.kernel.RunFor(time.Millisecond)
		}
		f.kernel.RunFor(2 * time.Second)
	}
	for _, id := range f.config.Directory {
		host := f.receivers[id].host
		host.Start(&slowReader{Node: f.nodes[id], kernel: f.kernel, host: host, cost: time.Duration(readSlowdown) * fleetMessageCost})
	}
	f.getMachineTime = func(g *group) (total time.Duration) {
		if g.queuedIndex > g.appliedIndex {
			entries, _ := g.log.Entries(g.appliedIndex+1, g.queuedIndex+1, 1<<40)
			total = time.Duration(len(entries))*entryCost + time.Duration(getEntriesSize(entries))*byteCost
		}
		return time.Duration(machineSlowdown) * total
	}
	return f
}

// scheduleRequests calls submit count times in duration, and returns the list to which it appends the results.
func (f *fleet) scheduleRequests(count int, duration time.Duration, submit func() *trackedRequest) *[]*trackedRequest {
	var requests []*trackedRequest
	for index := range count {
		at := f.kernel.GetTime() + duration*time.Duration(index)/time.Duration(count)
		f.kernel.Schedule(at, func() { requests = append(requests, submit()) })
	}
	return &requests
}

func (f *fleet) scheduleStudents(id class.ID, request class.Request, count int, duration time.Duration) *[]*trackedRequest {
	route := testRoute
	route.ID = id
	return f.scheduleRequests(count, duration, func() *trackedRequest {
		f.studentCount++
		user := class.UserID(fmt.Sprintf("student-%07d", f.studentCount))
		return f.workers[f.random.IntN(len(f.workers))].submitRequest(route, user, request)
	})
}

// stormOutcome holds the slowest percent of each kind of request. duration lasts until the storm's last answer.
type stormOutcome struct{ hands, otherHands, strokes, duration time.Duration }

// runStorm raises handCount hands in duration, beside strokes and another class's hands in the same shard.
func (f *fleet) runStorm(handCount int, duration time.Duration) stormOutcome {
	f.t.Helper()
	start, sideCount := f.kernel.GetTime(), int(duration/(100*time.Millisecond))
	hand := class.Request{Kind: class.RequestRaiseHand}
	hands := f.scheduleStudents(testRoute.ID, hand, handCount, duration)
	otherHands := f.scheduleStudents(testRoute.ID+1, hand, 5*sideCount, duration)
	strokes := f.scheduleRequests(sideCount, duration, func() *trackedRequest {
		return f.teacher.submitRequest(newDraw(uint64(len(f.teacher.requests) + 1)))
	})
	f.kernel.RunFor(duration)
	unanswered := slices.Concat(*hands, *otherHands, *strokes)
	f.waitUntil(10*time.Second, "the storm's last answer", func() bool {
		for len(unanswered) > 0 && unanswered[0].isCompleted {
			if unanswered[0].answer.Outcome != class.OutcomeAccepted {
				f.t.Fatalf("a request has the answer %+v, expected acceptance", unanswered[0].answer)
			}
			unanswered = unanswered[1:]
		}
		return len(unanswered) == 0
	})
	return stormOutcome{getP99(*hands), getP99(*otherHands), getP99(*strokes), f.kernel.GetTime() - start}
}

func getP99(requests []*trackedRequest) time.Duration {
	slices.SortFunc(requests, func(a, b *trackedRequest) int { return int(a.latency - b.latency) })
	return requests[len(requests)*99/100].latency
}

func (f *fleet) countSentCommands() (count int) {
	for _, w := range f.workers {
		count += int(w.client.GetStats().SentCommands)
	}
	return count
}

func (f *fleet) requireHandCount(expected int) {
	f.t.Helper()
	shard, _ := f.nodes[f.findLeader()].groups[0].machine.(*floor.Shard)
	if count := int(shard.ReadUpdate(testRoute.ID, 0).HandCount); count != expected {
		f.t.Fatalf("the queue has %d hands, expected %d", count, expected)
	}
}

func TestStormOfAFleetMeetsT22OnSlowCPUs(t *testing.T) {
	const handCount = 30_000
	f := newFleet(t, 220, 5, 5)
	calm, termSum, sentCount := f.runStorm(10, time.Second), f.sumTerms(1), f.countSentCommands()
	storm := f.runStorm(handCount, 2*time.Second)
	t.Logf("calm: %+v, storm: %+v", calm, storm)
	if storm.hands > t22Latency || storm.strokes-calm.strokes > 100*time.Millisecond ||
		storm.otherHands-calm.otherHands > 50*time.Millisecond {
		t.Errorf("the storm has %+v, against %+v without it", storm, calm)
	}
	if sentCount = f.countSentCommands() - sentCount; sentCount > handCount*101/100 || f.sumTerms(1) != termSum {
		t.Errorf("%d hands were sent %d times, with %d elections", handCount, sentCount, f.sumTerms(1)-termSum)
	}
	f.requireHandCount(10 + handCount)
}

// runOverload offers over three times what a state machine that is 16 times slower can apply. It returns the time of that work too.
func runOverload(t *testing.T, seed uint64, readSlowdown int) (storm stormOutcome, workTime time.Duration) {
	const machineSlowdown, handCount, handSize = 16, 40_000, 60
	f := newFleet(t, seed, readSlowdown, machineSlowdown)
	termSum, sentCount := f.sumTerms(1), f.countSentCommands()
	storm = f.runStorm(handCount, 700*time.Millisecond)
	t.Logf("storm: %+v", storm)
	if sentCount = f.countSentCommands() - sentCount; sentCount > handCount*101/100 || f.sumTerms(1) != termSum {
		t.Errorf("%d hands were sent %d times, with %d elections", handCount, sentCount, f.sumTerms(1)-termSum)
	}
	f.requireHandCount(handCount)
	return storm, time.Duration(machineSlowdown*handCount*handSize) * byteCost
}

func TestOverloadedStateMachineKeepsItsThroughputAndDelaysNobodyElse(t *testing.T) {
	storm, workTime := runOverload(t, 221, 1)
	if storm.duration > workTime*10/9+t22Latency || storm.strokes > t22Latency || storm.otherHands > t22Latency {
		t.Errorf("the overload has %+v, and its work takes %v", storm, workTime)
	}
}

// Even one batch of each worker keeps this leader's reader busy for 360 ms, and Raft's messages wait behind them.
func TestOverloadedReaderCausesNoCollapse(t *testing.T) {
	if storm, workTime := runOverload(t, 223, 16); storm.duration > 2*workTime {
		t.Errorf("the overload has %+v, and its work takes %v", storm, workTime)
	}
}

func TestDeathOfTheLeaderInAStormCausesOneElectionAndNoBurst(t *testing.T) {
	const handCount = 30_000
	f := newFleet(t, 222, 3, 3)
	leader, sentCount := f.findLeader(), f.countSentCommands()
	term := f.getShardStatus(leader).Term
	f.kernel.Schedule(f.kernel.GetTime()+time.Second, func() { f.killNode(leader) })
	storm := f.runStorm(handCount, 2*time.Second)
	t.Logf("storm: %+v", storm)
	electionCount := f.getShardStatus(f.findLeader()).Term - term
	if sentCount = f.countSentCommands() - sentCount; storm.hands > 3*time.Second || sentCount > handCount*5/4 || electionCount != 1 {
		t.Errorf("%d hands were sent %d times, with %d elections and %+v", handCount, sentCount, electionCount, storm)
	}
	f.requireHandCount(handCount)
}

func TestRevealWaitsForTheAnswersThatFlowControlHolds(t *testing.T) {
	const answerCount = 18_000
	f := newFleet(t, 224, 1, 200)
	quiz := &class.Quiz{Text: "Question", Options: []string{"a", "b"}}
	id := f.teacher.requireAccepted(class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: 1}).answer.Index
	answer := class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: 2}
	answers := f.scheduleStudents(testRoute.ID, answer, answerCount, time.Second)
	f.kernel.RunFor(time.Second)
	f.teacher.requireAccepted(class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	f.waitUntil(maxBacklogDuration, "the reveal", func() bool { return !f.cores[0].state.Prompts.Quiz.IsInProgress() })
	if slowest := getP99(*answers); slowest < class.RevealDelay+2*time.Second {
		t.Fatalf("the slowest answers took only %v, so the reveal had no backlog to wait for", slowest)
	}
	if count := f.cores[0].events[len(f.cores[0].events)-1].Results.Counts[1]; count != answerCount {
		t.Errorf("the reveal counts %d answers, expected %d", count, answerCount)
	}
}

func TestBacklogPostponesRevealsOnlyForALimitedTime(t *testing.T) {
	var a admission
	start := timeline.Instant(1)
	for elapsed := time.Duration(0); elapsed < 2*maxBacklogDuration; elapsed += time.Second {
		a.extendBacklog(start.Add(elapsed), 7)
		if isListed := len(a.listBackloggedClasses(start.Add(elapsed))) > 0; isListed != (elapsed <= maxBacklogDuration) {
			t.Fatalf("after a backlog of %v, the class is listed: %t", elapsed, isListed)
		}
	}
}

func TestStrokePrecedesTheBatchesOfItsRoundAndItsEventDoesNotWaitForThem(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 225, 3, 0)
	leader, relay := c.nodes[c.findLeader()], link.Address{Node: 300}
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	propose := func(kind floor.MessageKind, from link.Address, author link.Identity, request class.Request, label floor.BatchLabel) {
		batch, command := floor.Batch{Label: label}, floor.NewCommand(&author, &request)
		batch.AddCommand(&command)
		c.receivers[c.findLeader()].host.Call(func(now timeline.Instant) {
			leader.HandleMessage(now, from, floor.EncodeMessage(kind, 0, &batch))
			leader.groups[0].admitBatches(now)
		})
	}
	stroke, student := newDraw(2), link.Identity{Class: testRoute, Role: link.RoleStudent, User: "student", Session: 1}
	stroke.Sequence = 2
	propose(floor.MessageDeferredProposal, relay, student, class.Request{Sequence: 1, Kind: class.RequestRaiseHand},
		floor.BatchLabel{Class: testRoute.ID, Number: 1})
	propose(floor.MessageProposal, link.Address{Node: c.cores[0].id}, teacher.identity, stroke, floor.BatchLabel{})
	var handCounts []uint32
	leader.mesh = observedMesh{leader.mesh, func(reply *floor.Reply) {
		if len(reply.Updates) > 0 && len(reply.Updates[0].Events) > 0 {
			handCounts = append(handCounts, reply.Updates[0].HandCount)
		}
	}}
	c.kernel.RunFor(time.Second)
	if !slices.Equal(handCounts, []uint32{0, 0}) || !slices.Equal(c.cores[0].handCounts, []uint32{1}) {
		t.Errorf("the stroke reached the cores with the hand counts %v, and %v followed; expected it before the hand",
			handCounts, c.cores[0].handCounts)
	}
}

// observedMesh shows each reply to observe.
type observedMesh struct {
	link.Mesh
	observe func(*floor.Reply)
}

func (m observedMesh) Send(to link.Address, data []byte) {
	if message, _ := floor.ParseMessage(data); message.Kind == floor.MessageReply {
		reply, _ := floor.DecodeReply(message.Body)
		m.observe(reply)
	}
	m.Mesh.Send(to, data)
}

func TestLeaderGrantsCreditsFromTheFirstInstantOfItsProcess(t *testing.T) {
	var senders senderTable
	if credit := senders.grantCredit(1, 7, link.Address{Node: 300}, 1<<20); credit.Interval != batchInterval {
		t.Errorf("the only sender's credit is %+v, expected the interval %v", credit, batchInterval)
	}
}

func TestLeaderOnABusyHostHandsOverBeforeAStorm(t *testing.T) {
	f := newFleet(t, 300, 2, 2)
	slow := f.findLeader()
	f.withholdCPU(slow, f.kernel.GetTime()+time.Minute)
	f.kernel.RunFor(10 * time.Second)
	successor := f.findLeader()
	if stats := f.nodes[successor].GetStats(); successor == slow || stats.ReceivedHandovers == 0 {
		t.Fatalf("node %d leads with %+v, expected a handover from node %d", successor, stats, slow)
	}
	termSum := f.sumTerms(1)
	if storm := f.runStorm(20_000, 1500*time.Millisecond); storm.hands > t22Latency/2 || f.sumTerms(1) != termSum {
		t.Errorf("the storm has %+v and %d elections", storm, f.sumTerms(1)-termSum)
	}
}
