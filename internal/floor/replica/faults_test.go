package replica

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var (
	scheduleCount = flag.Uint64("schedules", 6,
		"number of seeded fault schedules that TestRandomFaults and TestWritesResumeAcrossRegions run")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first schedule of TestRandomFaults")
)

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed, 300)
		})
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	first, second, other := runFaultSchedule(t, 100, 100), runFaultSchedule(t, 100, 100), runFaultSchedule(t, 102, 100)
	if first != second || first == other {
		t.Errorf("trace hashes are %x and %x for one seed, and %x for another", first, second, other)
	}
}

type faultKind int

const (
	faultRestartAll faultKind = iota
	faultPause
	faultSlowDisk
	faultFullDisk
	faultInboundPartition
	faultOutboundPartition
	faultPartition
	faultCorePause
	faultCoreCrash
	faultSplit
	faultCrash
	faultKindCount
	// faultReplacement is drawn only by TestRandomFaultsWithReplacements.
	faultReplacement
)

// faultSchedule is a lesson under random faults.
type faultSchedule struct {
	*testCluster
	teacher, observer *person
	students, raisers []*person

	// isFaulty holds the nodes with a fault in progress, and isStale those that have lost data and have
	// not caught up. At most a minority is stale.
	isFaulty, isStale map[link.NodeID]bool
	oldCopies         map[link.NodeID]*kernel.Disk
	// seenHolders holds the release of every slot holder that a core has seen.
	seenHolders []class.Request
}

// runFaultSchedule runs a lesson through lost, repeated and reordered messages and overlapping faults of
// nodes and disks. It checks safety, then liveness, and returns the trace hash.
func runFaultSchedule(t reporter, seed, stepCount uint64, options ...func(*testCluster)) uint64 {
	c := newTestCluster(t, seed, 3+2*int(seed%2), 8<<10, options...)
	c.maxMessageCount = 10_000 * len(c.disks) * int(stepCount) / 100
	c.faultRate = []float64{0, 0.01, 0.05}[c.random.IntN(3)]
	s := &faultSchedule{
		testCluster: c, teacher: c.addPerson(link.RoleTeacher, "teacher", c.cores[0]),
		isFaulty: make(map[link.NodeID]bool), isStale: make(map[link.NodeID]bool), oldCopies: make(map[link.NodeID]*kernel.Disk),
	}
	for i := range 8 {
		s.students = append(s.students, c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", i)), c.cores[i%2]))
	}
	for i := range 3 {
		s.raisers = append(s.raisers, c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("raiser", i)), c.cores[i%2]))
	}
	s.observer = c.addPerson(link.RoleTeacher, "observer", c.cores[1])
	// Each schedule has its own mix of faults, because a uniform mix rarely repeats one kind.
	if c.faultKinds == nil {
		c.faultKinds = []faultKind{faultCrash}
		for range 1 + c.random.IntN(12) {
			c.faultKinds = append(c.faultKinds, min(faultKind(c.random.IntN(int(faultKindCount)+3)), faultCrash))
		}
	}
	// Busy schedules overlap their faults, and calm ones commit more between them.
	faultInterval := 6 + c.random.IntN(20)
	for step := range stepCount {
		if c.random.IntN(faultInterval) == 0 {
			s.injectFault()
		}
		s.submitRandomRequest(step)
		c.kernel.RunFor(40 * time.Millisecond)
		s.requireCompleteLeader()
	}
	c.waitUntil(5*time.Second, "end of the faults", func() bool { return len(s.isFaulty) == 0 })
	for _, p := range c.people {
		c.waitUntil(30*time.Second, "answers after the last fault", p.isIdle)
	}
	// Late copies of requests arrive in this time, and must have no effect.
	c.faultRate = 0
	c.kernel.RunFor(2500 * time.Millisecond)
	c.requireEqualReplicas()
	s.requireAnswersMatchEvents()
	s.requireLinearizableHistory()
	return c.kernel.GetTraceHash()
}

func (s *faultSchedule) submitRandomRequest(step uint64) {
	student, raiser := s.students[s.random.IntN(len(s.students))], s.raisers[s.random.IntN(len(s.raisers))]
	if raiser.isIdle() && s.random.IntN(3) == 0 {
		raiser.submitRequest(class.Request{Kind: []class.RequestKind{class.RequestRaiseHand, class.RequestLowerHand}[s.random.IntN(2)]})
	}
	if s.observer.isIdle() {
		s.observer.submitRequest(class.Request{Kind: class.RequestListHands})
	}
	switch s.random.IntN(12) {
	case 0, 1, 2:
		s.teacher.submitRequest(newInvite(student.identity.User))
	case 3:
		s.teacher.submitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
	case 4, 5:
		stage := &student.frontend.state.Stage
		if slot, isInvited := stage.FindUser(student.identity.User); isInvited && student.isIdle() {
			student.submitRequest(class.Request{Kind: class.RequestAccept, Fence: stage[slot].Invitation})
		}
	case 6:
		mover := s.people[s.random.IntN(2)]
		mover.frontend = s.cores[s.random.IntN(2)]
		mover.outbox.RepeatAll(mover.getNow())
		mover.sendDue()
	case 7:
		s.submitRelease(s.cores[s.random.IntN(2)])
	default:
		for i := range uint64(3) {
			s.teacher.submitRequest(newDraw(3*step + i))
		}
	}
}

// submitRelease has a core release a holder that it sees now, or one that was seen earlier.
func (s *faultSchedule) submitRelease(core *frontend) {
	slot := class.Slot(1 + s.random.IntN(3))
	if fence := core.state.Stage[slot].GetFence(); fence != 0 {
		s.seenHolders = append(s.seenHolders,
			class.Request{Kind: class.RequestRelease, Slot: slot, Fence: fence, Reason: class.ReleaseExpired})
	}
	// Each unanswered release doubles the states that the linearizability check visits.
	unansweredCount := len(slices.DeleteFunc(slices.Clone(s.releases), func(r *trackedRequest) bool { return r.isCompleted }))
	if len(s.seenHolders) == 0 || unansweredCount >= 3 {
		return
	}
	request := s.seenHolders[max(0, len(s.seenHolders)-1-s.random.IntN(3))]
	request.Sequence = uint32(len(s.releases) + 1)
	core.host.Call(func(now timeline.Instant) {
		s.releases = append(s.releases, &trackedRequest{request: request, submitted: s.kernel.GetTime()})
		core.Submit(now, 0, &link.Identity{Class: testRoute, Role: link.RoleNode}, request)
	})
}

// endFaultLater ends the fault of a node after a random time. Half of the faults are shorter than an election.
func (s *faultSchedule) endFaultLater(id link.NodeID, undo func()) {
	s.isFaulty[id] = true
	limit := []time.Duration{60 * time.Millisecond, 1800 * time.Millisecond}[s.random.IntN(2)]
	s.kernel.Schedule(s.kernel.GetTime()+time.Duration(s.random.Int64N(int64(limit))), func() {
		delete(s.isFaulty, id)
		undo()
	})
}

// planCrash calls kill between two of the node's next messages.
func (s *faultSchedule) planCrash(id link.NodeID, kill func()) {
	s.isFaulty[id] = true
	crash := &plannedCrash{sendCount: s.random.IntN(24)}
	crash.kill = func() {
		if s.crashes[id] == crash {
			delete(s.crashes, id)
			kill()
		}
	}
	s.crashes[id] = crash
	s.kernel.Schedule(s.kernel.GetTime()+500*time.Millisecond, crash.kill)
}

func (s *faultSchedule) injectFault() {
	replicas := s.config.Directory
	target := s.findLeader()
	if target == 0 || s.isFaulty[target] || s.random.IntN(2) == 0 {
		target = replicas[s.random.IntN(len(replicas))]
	}
	if s.isFaulty[target] {
		return
	}
	disk := s.disks[target]
	if s.oldCopies[target] == nil || s.random.IntN(3) == 0 {
		s.oldCopies[target] = disk.TakeCopy()
	}
	switch kind := s.faultKinds[s.random.IntN(len(s.faultKinds))]; kind {
	case faultRestartAll:
		for _, id := range replicas {
			if !s.isFaulty[id] {
				s.restartNode(id)
			}
		}
	case faultPause:
		s.kernel.GetNode(target).Pause()
		s.endFaultLater(target, s.kernel.GetNode(target).Resume)
	case faultSlowDisk:
		disk.SetSyncLatency(200 * time.Millisecond)
		s.endFaultLater(target, func() { disk.SetSyncLatency(syncLatency) })
	case faultFullDisk:
		disk.SetFull(true)
		s.endFaultLater(target, func() { disk.SetFull(false) })
	case faultInboundPartition, faultOutboundPartition, faultPartition:
		s.setIsolated(target, kind != faultOutboundPartition, kind != faultInboundPartition)
		s.endFaultLater(target, func() { s.setIsolated(target, false, false) })
	case faultCorePause, faultCoreCrash:
		s.injectCoreFault(s.cores[s.random.IntN(2)], kind == faultCorePause)
	case faultSplit:
		s.injectSplit()
	case faultReplacement:
		s.injectReplacement(target)
	default:
		s.planCrash(target, func() { s.restartNode(target) })
	}
}

// injectSplit is the worst case for a lost disk. A minority falls behind. Then another follower restarts,
// and the replicas that have the newest entries pause, while the minority returns.
func (s *faultSchedule) injectSplit() {
	leader := s.findLeader()
	if leader == 0 || len(s.isFaulty) > 0 {
		return
	}
	followers := slices.DeleteFunc(slices.Clone(s.config.Directory), func(id link.NodeID) bool { return id == leader })
	s.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	minority := len(followers) / 2
	lagging, restarted, current := followers[:minority], followers[minority], append([]link.NodeID{leader}, followers[minority+1:]...)
	for _, id := range s.config.Directory {
		s.isFaulty[id], s.oldCopies[id] = true, s.disks[id].TakeCopy()
	}
	for _, id := range lagging {
		s.setIsolated(id, true, true)
	}
	s.kernel.Schedule(s.kernel.GetTime()+300*time.Millisecond, func() {
		for _, id := range lagging {
			s.setIsolated(id, false, false)
			delete(s.isFaulty, id)
		}
		for _, id := range current {
			s.kernel.GetNode(id).Pause()
			s.kernel.Schedule(s.kernel.GetTime()+time.Second, func() {
				delete(s.isFaulty, id)
				s.kernel.GetNode(id).Resume()
			})
		}
		s.restartNode(restarted)
	})
}

func (s *faultSchedule) injectCoreFault(core *frontend, isPause bool) {
	process := s.kernel.GetNode(core.id)
	switch {
	case s.isFaulty[core.id]:
	case isPause:
		process.Pause()
		s.endFaultLater(core.id, process.Resume)
	default:
		s.planCrash(core.id, func() {
			process.Kill()
			s.endFaultLater(core.id, func() {
				core.startProcess()
				core.watchClass(0)
			})
		})
	}
}

func (s *faultSchedule) forgetRecoveredNodes() {
	for stale := range s.isStale {
		if s.isServing(stale) {
			delete(s.isStale, stale)
		}
	}
}

// restartNode kills a node, and damages its disk if that leaves a majority with all of its data.
func (s *faultSchedule) restartNode(id link.NodeID) {
	s.forgetRecoveredNodes()
	s.killNode(id)
	disk, kind := s.disks[id], s.random.IntN(7)
	damages := []func(){disk.Wipe, disk.Corrupt, disk.TearTail, func() { disk.RestoreCopy(s.oldCopies[id]) }}
	if kind < len(damages) && s.oldCopies[id] != nil && (s.isStale[id] || len(s.isStale) < len(s.disks)/2) {
		s.isStale[id] = true
		damages[kind]()
	} else if kind == len(damages) {
		disk.CompleteWrite()
	}
	s.endFaultLater(id, func() { s.startNode(id) })
}

// findCommittedState returns the newest state that results from entries which leader has committed. Its followers
// apply them sooner than it does if its disk is slow.
func (s *faultSchedule) findCommittedState(leader *group) shardMachine {
	newest, status := leader, leader.raft.BasicStatus()
	for _, node := range s.nodes {
		if node == nil {
			continue
		}
		g := node.groups[0]
		if g.appliedTerm == leader.appliedTerm && g.appliedIndex > newest.appliedIndex && g.appliedIndex <= status.GetCommit() {
			newest = g
		}
	}
	return newest.machine.(shardMachine)
}

// requireCompleteLeader checks that the newest leader, once it serves, has committed every event that a core has seen.
func (s *faultSchedule) requireCompleteLeader() {
	last := class.EventIndex(len(s.events))
	if node := s.nodes[s.findLeader()]; node != nil && last > 0 {
		g := node.groups[0]
		if !g.isCurrentLeader() || g.hardState.GetTerm() != s.maxLeaderTerm {
			return
		}
		expected, term := s.events[last], s.maxLeaderTerm
		hasEvent := func(shard shardMachine) bool {
			events := shard.ReadUpdate(testRoute.ID, last).Events
			return len(events) > 0 && events[0].Kind == expected.Kind && events[0].User == expected.User &&
				events[0].Board.StrokeID == expected.Board.StrokeID
		}
		if hasEvent(s.findCommittedState(g)) {
			return
		}
		s.runWhenApplied(g, g.raft.BasicStatus().GetCommit(), func(timeline.Instant) {
			if !hasEvent(g.machine.(shardMachine)) {
				s.t.Fatalf("safety: the leader of term %d lacks event %d", term, last)
			}
		})
	}
}

// runWhenApplied calls check once the state machine of g has the entry at index, unless its node dies first.
func (s *faultSchedule) runWhenApplied(g *group, index uint64, check func(timeline.Instant)) {
	switch {
	case s.nodes[g.node.config.Self] != g.node:
	case g.appliedIndex >= index:
		check(0)
	case g.queuedIndex >= index:
		g.runOnMachine(check)
	default:
		s.kernel.Schedule(s.kernel.GetTime()+time.Millisecond, func() { s.runWhenApplied(g, index, check) })
	}
}

// requireAnswersMatchEvents checks that accepted requests and the events that a replica holds correspond
// one to one, and that each final stamp follows from a report of a core.
func (s *faultSchedule) requireAnswersMatchEvents() {
	shard, _ := s.nodes[s.findLeader()].groups[0].machine.(shardMachine)
	events := shard.ReadUpdate(testRoute.ID, 1).Events
	causes := make([]*trackedRequest, len(events))
	for _, p := range append([]*person{s.teacher}, s.students...) {
		for _, tracked := range p.requests {
			index := tracked.answer.Index
			if tracked.answer.Outcome != class.OutcomeAccepted {
				continue
			}
			if index == 0 || int(index) > len(events) || causes[index-1] != nil {
				s.t.Fatalf("safety: request of %s has index %d, among %d events", p.identity.User, index, len(events))
			}
			causes[index-1] = tracked
		}
	}
	var previousStamp timeline.ClassTime
	for i, cause := range causes {
		if i == 0 && events[0].Kind == class.EventEpoch {
			continue
		}
		event, seen := events[i].Event, s.events[events[i].Index]
		seen.Stamp = event.Stamp
		isReleaseByCore := cause == nil && event.Reason == class.ReleaseExpired
		isAnswered := cause != nil && cause.answer.Stamp == event.Stamp && reflect.DeepEqual(event.Board, cause.request.Board)
		if !reflect.DeepEqual(event, seen) || (!isReleaseByCore && !isAnswered) {
			s.t.Fatalf("safety: event %+v was %+v at the cores, and its accepted request is %+v", event, seen, cause)
		}
		isDerived := slices.ContainsFunc(s.reports[event.Index], func(stamp timeline.ClassTime) bool {
			return event.Stamp == max(previousStamp, stamp)
		})
		if !isDerived {
			s.t.Fatalf("safety: event %d has final stamp %d after %d, with reports %v", event.Index, event.Stamp, previousStamp,
				s.reports[event.Index])
		}
		previousStamp = event.Stamp
	}
}
