package classtest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var (
	scheduleCount = flag.Int("schedules", 40, "the number of random fault schedules of TestRandomSchedulesKeepOrder")
	firstSchedule = flag.Uint64("first-schedule", 0, "the seed of the first of those schedules")
)

const (
	chaosDuration = 8 * time.Second
	// recoveryTimeout covers a connection's silence timeout, a new handshake and a keyframe.
	recoveryTimeout = 15 * time.Second
	// observerNode reads the final log.
	observerNode link.NodeID = 30
)

// putOutFrame is a video frame of a teacher or a frame of a student, and the state of the client that put it out.
type putOutFrame struct {
	client         *person
	applied, epoch class.EventIndex
	grant          class.EventIndex
	capture        timeline.ClassTime
	// author is the low byte of the publisher's session.
	author byte
	// isSealed is set if the holder of epoch had closed, reloaded, or otherwise given up stamping.
	isSealed bool
}

// schedule is a small class under faults, in which the teacher reloads and opens second sessions.
type schedule struct {
	*cluster
	random *rand.Rand
	// teachers holds every session so far, and people those and everyone else.
	teachers, students, people []*person
	moderator                  *person
	// devices maps a teacher's session to the first that had the same store.
	devices map[byte]byte
	// coreSeals holds the epochs that a core has sealed as their holder.
	coreSeals   map[class.EventIndex]bool
	frames      []putOutFrame
	strokeCount uint64
	// undo ends the faults that are in effect.
	undo []func()
}

func pickElement[T any](s *schedule, elements ...T) T { return elements[s.random.IntN(len(elements))] }

func (s *schedule) drawDuration(limit time.Duration) time.Duration {
	// Squaring makes short intervals, in which faults overlap, as likely as long ones.
	fraction := s.random.Float64()
	return time.Millisecond + time.Duration(fraction*fraction*float64(limit))
}

func (s *schedule) addPerson(role link.Role, user class.UserID, config participant.Config) *person {
	relays := []link.NodeID{firstRelay, secondRelay}
	s.random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	config.Relays = relays[:pickElement(s, 1, 2)]
	lossyLink := netem.Params{Delay: 40 * time.Millisecond, BurstLossRate: 0.2, BurstDuration: 80 * time.Millisecond}
	p := s.joinWithConfig(role, user, pickElement(s, cleanLink, cleanLink, lossyLink), config)
	p.allowsEarlyStamps, p.keyframeInterval, p.videoSize = true, 10, 20
	p.observeFrame = func(frame *wire.Frame) {
		if frame.Stream.Slot != class.TeacherSlot || !frame.IsAudio() {
			s.recordCoreSeals()
			isSealed := s.coreSeals[p.state.Epoch.Index] || slices.ContainsFunc(s.teachers, func(teacher *person) bool {
				return teacher.identity.Session == p.state.Epoch.Holder && teacher.hasSealed(p.state.Epoch.Index)
			})
			record := putOutFrame{p, p.state.Index, p.state.Epoch.Index, frame.Stream.Grant, frame.Capture, frame.Payload[0], isSealed}
			s.frames = append(s.frames, record)
		}
	}
	s.people = append(s.people, p)
	return p
}

func (s *schedule) recordCoreSeals() {
	for _, machine := range s.cores {
		if epoch := machine.GetSealedEpoch(s.route.ID); epoch != 0 {
			s.coreSeals[epoch] = true
		}
	}
}

// addTeacher starts a session on the device of previous, which ends, or on a new device if that is nil.
func (s *schedule) addTeacher(previous *person) {
	config := participant.Config{EpochStore: &sealRecorder{sealedEpochs: map[class.EventIndex]bool{}}}
	if previous != nil {
		previous.process.Kill()
		config.EpochStore, previous.phase = previous.store, participant.PhaseEnded
	}
	// Sessions have distinct low bytes, and any order.
	count := s.sessionCount
	s.sessionCount += pickElement[uint64](s, 0, 256, 512)
	teacher := s.addPerson(link.RoleTeacher, pickElement[class.UserID](s, "teacher", "teacher", "substitute"), config)
	s.sessionCount = count + 1
	session := byte(teacher.identity.Session)
	s.devices[session] = session
	if previous != nil {
		s.devices[session] = s.devices[byte(previous.identity.Session)]
	}
	s.teachers = append(s.teachers, teacher)
}

// sealRecorder is a store that remembers the epochs which the sessions of its device have sealed.
type sealRecorder struct {
	memoryStore
	sealedEpochs map[class.EventIndex]bool
}

func (r *sealRecorder) Save(state []byte) {
	r.memoryStore.Save(state)
	var saved wire.Chunk
	wire.ReadChunk(new(codec.NewReader(state)), &saved)
	r.sealedEpochs[saved.Stamping.Stamps.Epoch] = saved.Stamping.Stamps.IsSealed
}

func (p *person) hasSealed(epoch class.EventIndex) bool {
	return p.phase == participant.PhaseEnded || p.store.(*sealRecorder).sealedEpochs[epoch]
}

func (p *person) isPresent() bool { return p.process.IsRunning() && p.phase != participant.PhaseEnded }

func (s *schedule) listPresentTeachers() []*person {
	return slices.DeleteFunc(slices.Clone(s.teachers), func(p *person) bool { return !p.isPresent() })
}

// runLesson draws, invites and demotes, from every session at once.
func (s *schedule) runLesson() {
	for _, author := range append(s.listPresentTeachers(), s.moderator) {
		switch student, draw := pickElement(s, s.students...).identity.User, s.random.IntN(20); {
		case author.process.IsPaused():
		case draw < 3:
			author.submitRequest(class.Request{Kind: class.RequestInvite, User: student})
		case draw == 3:
			author.submitRequest(class.Request{Kind: class.RequestDemote, User: student})
		case draw < 12 && author != s.moderator:
			s.strokeCount++
			author.submitRequest(makeDraw(s.strokeCount, 0, 1))
		}
	}
	for _, student := range s.students {
		student.host.Call(student.Accept)
	}
}

func (s *schedule) addUndo(undo func()) {
	isDone := false
	undoOnce := func() {
		if !isDone {
			isDone = true
			undo()
		}
	}
	s.undo = append(s.undo, undoOnce)
	s.Schedule(s.GetTime()+s.drawDuration(6*time.Second), undoOnce)
}

// splitProcesses puts each node and most people on one of two sides, and blocks one direction or both between them.
func (s *schedule) splitProcesses() {
	var sides [3][]*kernel.Process
	for _, id := range append(s.route.Cores.GetNodes(), floorNode, firstRelay, secondRelay) {
		side := s.random.IntN(2)
		sides[side] = append(sides[side], s.processes[id])
	}
	for _, p := range s.people {
		side := s.random.IntN(3)
		sides[side] = append(sides[side], p.process)
	}
	s.blockPairs(sides[0], sides[1])
}

// isolateStudents leaves the students with one core and one relay, which reach nothing else.
func (s *schedule) isolateStudents() {
	core, relay := pickElement(s, s.route.Cores.GetNodes()...), pickElement(s, firstRelay, secondRelay)
	var inside, outside []*kernel.Process
	for _, id := range append(s.route.Cores.GetNodes(), floorNode, firstRelay, secondRelay) {
		if id == core || id == relay {
			inside = append(inside, s.processes[id])
		} else {
			outside = append(outside, s.processes[id])
		}
	}
	for _, p := range s.people {
		if p.identity.Role == link.RoleStudent {
			inside = append(inside, p.process)
		} else {
			outside = append(outside, p.process)
		}
	}
	s.blockPairs(outside, inside)
}

func (s *schedule) blockPairs(senders, receivers []*kernel.Process) {
	isOneWay := s.random.IntN(4) == 0
	setBlocked := func(isBlocked bool) {
		for _, from := range senders {
			for _, to := range receivers {
				s.SetBlocked(from, to, isBlocked)
				s.SetBlocked(to, from, isBlocked && !isOneWay)
			}
		}
	}
	setBlocked(true)
	s.addUndo(func() { setBlocked(false) })
}

func (s *schedule) injectFault() {
	cores := s.route.Cores.GetNodes()
	id := pickElement(s, slices.Concat(cores, cores, []link.NodeID{firstRelay, secondRelay})...)
	node, teacher := s.processes[id], pickElement(s, s.teachers[max(len(s.teachers)-2, 0):]...)
	switch s.random.IntN(12) {
	case 0, 1:
		s.splitProcesses()
	case 2:
		other := pickElement(s, teacher.process, s.processes[floorNode], s.processes[pickElement(s, cores...)])
		s.blockPairs([]*kernel.Process{node}, []*kernel.Process{other})
	case 3, 4:
		if node.IsRunning() && !node.IsPaused() {
			node.Kill()
			s.addUndo(s.starters[id])
		}
	case 5, 6:
		paused := pickElement(s, node, teacher.process, s.processes[floorNode], s.processes[floorNode])
		if paused.IsRunning() && !paused.IsPaused() {
			paused.Pause()
			s.addUndo(paused.Resume)
		}
	case 7:
		// Only one running session has a device's store.
		if teacher == s.teachers[len(s.teachers)-1] {
			s.addTeacher(teacher)
		}
	case 8:
		if s.strokeCount%2 == 0 && teacher.isPresent() && !teacher.process.IsPaused() {
			teacher.host.Call(teacher.Close)
			teacher.phase = participant.PhaseEnded
		}
		s.addTeacher(nil)
	case 9, 10:
		s.isolateStudents()
	default:
		teacher.process.Kill()
	}
}

func runSchedule(t *testing.T, seed uint64) {
	s := &schedule{random: rand.New(rand.NewPCG(seed, 0)), devices: map[byte]byte{}, coreSeals: map[class.EventIndex]bool{}}
	s.cluster = startCluster(t, clusterOptions{hasThirdCore: s.random.IntN(2) == 0})
	s.addTeacher(nil)
	s.moderator = s.addPerson(link.RoleModerator, "moderator", participant.Config{})
	for index := range 3 {
		s.students = append(s.students, s.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student-", index)), participant.Config{}))
	}
	end := s.GetTime() + chaosDuration
	for at := s.GetTime() + s.drawDuration(3*time.Second); at < end; at += s.drawDuration(1500 * time.Millisecond) {
		s.Schedule(at, s.injectFault)
	}
	for s.GetTime() < end {
		s.runLesson()
		s.recordCoreSeals()
		s.RunFor(s.drawDuration(300 * time.Millisecond))
	}
	for _, undo := range s.undo {
		undo()
	}
	s.checkProgress()
	log := s.readFinalLog()
	s.checkEvents(log)
	s.checkFrames(log)
}

// checkProgress requires that one session of the teacher remains, is acknowledged, and is seen by everyone.
func (s *schedule) checkProgress() {
	var (
		teacher  *person
		sequence uint32
	)
	s.waitUntil("everyone shows a frame after the last stroke", recoveryTimeout, func() bool {
		teachers := s.listPresentTeachers()
		if len(teachers) == 0 {
			// A session that has ended can still commit its claim, and so replace the last.
			s.addTeacher(nil)
		}
		if len(teachers) != 1 {
			return false
		}
		if teacher != teachers[0] {
			s.strokeCount++
			teacher, sequence = teachers[0], teachers[0].submitRequest(makeDraw(s.strokeCount, 0, 1))
		}
		answer := teacher.answers[sequence]
		return answer.Outcome == class.OutcomeAccepted && !slices.ContainsFunc(s.students, func(p *person) bool {
			return p.state.Index < answer.Index || p.lastCaptures[class.TeacherSlot][1] < answer.Stamp
		})
	})
}

// finalLog is indexed by class.EventIndex.
type finalLog struct {
	discardingSink
	events []class.Event
}

func (l *finalLog) HandleEvent(_ timeline.Instant, _ class.ID, event *class.Event) {
	l.events = append(l.events, *event)
}

// getStampEpoch returns the epoch of the final stamp of the event index.
func (l *finalLog) getStampEpoch(index class.EventIndex) (epoch class.EventIndex) {
	for _, event := range l.events {
		if event.Kind == class.EventEpoch && event.FinalIndex < index {
			epoch = event.Index
		}
	}
	return epoch
}

// isAtOrAfter reports whether time in epoch is at or after the final stamp of the event index, plus delay.
func (l *finalLog) isAtOrAfter(epoch class.EventIndex, time timeline.ClassTime, index class.EventIndex, delay time.Duration) bool {
	stampEpoch := l.getStampEpoch(index)
	return epoch > stampEpoch || epoch == stampEpoch && time >= l.events[index].Stamp.Add(delay)
}

func (s *schedule) readFinalLog() *finalLog {
	for _, p := range s.people {
		p.process.Kill()
	}
	s.RunFor(1500 * time.Millisecond)
	log, host := &finalLog{events: []class.Event{{}}}, s.AddNode(observerNode, 0, s.clock).AddHost(0)
	client := floorclient.New(floorConfig, host.GetMesh(), log)
	host.Start(client)
	host.Call(func(now timeline.Instant) { client.Watch(now, s.route, 1) })
	s.waitUntil("the log is read", time.Second, func() bool { return len(log.events) > 1 })
	return log
}

// checkEvents requires one order, in which each acknowledged event stands once, with its acknowledged stamp.
func (s *schedule) checkEvents(log *finalLog) {
	strokes := map[uint64]bool{}
	for _, event := range log.events {
		s.moderator.failIf(event.Kind == class.EventBoard && strokes[event.Board.StrokeID], "doubled stroke", event)
		strokes[event.Board.StrokeID] = true
	}
	for _, p := range s.people {
		for _, applied := range p.events {
			final := log.events[applied.Index]
			p.failIf(applied.Stamp != final.Stamp && log.getStampEpoch(applied.Index) <= applied.Index, "two stamps in one epoch", applied)
			applied.Stamp = final.Stamp
			p.failIf(!slices.Equal(class.AppendEvent(nil, &applied), class.AppendEvent(nil, &final)), "event differs from the log", applied)
		}
		for _, answer := range p.answers {
			p.failIf(log.events[answer.Index].Stamp != answer.Stamp, "acknowledged stamp differs from the log", answer)
		}
	}
}

// checkFrames evaluates T9 and T10 without the frames' marks. A teacher's frame counts in the epoch of its client,
// or in the first epoch of its author's device if that is later, unless the client's epoch is sealed.
func (s *schedule) checkFrames(log *finalLog) {
	firstEpochs := map[byte]class.EventIndex{}
	for _, event := range slices.Backward(log.events) {
		if event.Kind == class.EventEpoch && event.User != "" {
			firstEpochs[s.devices[byte(event.Holder)]] = event.Index
		}
	}
	for _, frame := range s.frames {
		if frame.grant == 0 {
			first, next := firstEpochs[s.devices[frame.author]], frame.applied+1
			if frame.isSealed {
				first = frame.epoch
			}
			isLate := int(next) < len(log.events) && log.isAtOrAfter(max(first, frame.epoch), frame.capture, next, 0)
			frame.client.failIf(first == 0 || isLate, "teacher's frame before its event", frame)
			continue
		}
		for _, event := range log.events[frame.grant:] {
			if event.Kind == class.EventRelease && event.Slot == log.events[frame.grant].Slot {
				isLate := event.Index > frame.applied && log.isAtOrAfter(frame.epoch, frame.capture, event.Index, maxReleaseDelay)
				isIgnored := slices.ContainsFunc(frame.client.events, func(applied class.Event) bool {
					return applied.Index == event.Index && applied.Index <= frame.applied && frame.capture >= applied.Stamp
				})
				frame.client.failIf(isLate || isIgnored, "student's frame after its release", frame)
				break
			}
		}
	}
}

func TestRandomSchedulesKeepOrder(t *testing.T) {
	t.Parallel()
	for seed := *firstSchedule; seed < *firstSchedule+uint64(*scheduleCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSchedule(t, seed) })
	}
}
