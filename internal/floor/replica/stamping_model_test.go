package replica

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/link"
)

// stampingModel follows one committed event through the cores, the teacher's client, a speaker and floor
// control, as package core implements them. Every message can be delayed for any time and every timeout can
// expire early, so a leader's death is covered as a delay of the reports.
type stampingModel struct {
	stampingSize
	promise stampingPromise
	// isRelease makes the event end a speaker's grant. Otherwise it starts one, which covers strokes too.
	isRelease bool
	// teacherLead is the number of time steps by which a capture time can lead the cores' clock.
	teacherLead uint8

	// The faults. A search has one of them, because both together are a limit in docs/floor.md.
	reloadsTeacher, restartsCore bool
	// losesConfirmedRelease also restarts a core that has confirmed a release which no peer has. That is a limit too.
	losesConfirmedRelease bool

	// The mutations, each of which must break a promise.
	//
	// reportsAdoptedStamp reports the peer's stamp even if this core has forwarded a later frame.
	reportsAdoptedStamp bool
	// confirmsEarly confirms a stamp while another core has a lease, and confirmsOriginalStamp does not
	// raise the report afterwards.
	confirmsEarly, confirmsOriginalStamp bool
	// ignoresLeaseEnd lets a core use a lease that has ended, and ignoresRegistration one of a session
	// that it has not registered.
	ignoresLeaseEnd, ignoresRegistration bool
	// ignoresSharedLease confirms a release while a peer can forward the speaker.
	ignoresSharedLease bool
	// forgetsFrames lets a restarted core report a stamp from before its start.
	forgetsFrames bool
	// finalizesOneReport needs neither a second report nor a confirmation.
	finalizesOneReport bool
	// speaksBeforeFinalStamp starts the speaker at a core's stamp of the grant.
	speaksBeforeFinalStamp bool
	// usesClockAfterTimeout stamps by the clock where the code uses a lower bound.
	usesClockAfterTimeout bool
}

type stampingSize struct {
	maxTime               uint8
	frameCount, coreCount int
}

var smallStampingSize = stampingSize{maxTime: 2, frameCount: 1, coreCount: 2}

// modelLease is a wire.Lease and the subscription that it names. until is 0 for no lease.
type modelLease struct {
	until, previousUntil uint8
	// handedStamp is 0 if the teacher lacked the event when it subscribed.
	handedStamp          uint8
	hasEvent, isReloaded bool
}

type modelCore struct {
	// stamp is 0 while the core lacks the event. The next three are the fields of core.videoMarks.
	stamp, ingestedThrough, unmarkedThrough, raisedThrough uint8
	// report is the newest report that the core has sent. It outlives a restart.
	report                   uint8
	isConfirmed, isRestarted bool
	// lateLease is a confirmation that was on its way when the teacher left this core.
	lease, lateLease modelLease
	// heartbeatTime is that of the last heartbeat without the event. The peers get it at once, which
	// allows them the most.
	heartbeatTime uint8
	// sharedUntil is the field of core.peer, by peer. receivedUntil is the end of the lease that a peer has
	// shared with this core.
	sharedUntil                     [link.MaxCoreCount]uint8
	receivedUntil, forwardedThrough uint8
}

type modelFrame struct {
	capture              uint8
	isMarked, isReloaded bool
	// isSent is set for each core that the teacher has sent the frame to. A move sends it again.
	isSent [link.MaxCoreCount]bool
}

type stampingState struct {
	now    uint8
	cores  [link.MaxCoreCount]modelCore
	frames [2]modelFrame

	// teacherStamp is 0 while the teacher lacks the event. teacherLease is the last that it has sent,
	// with the fields that a move changes.
	teacherCore, teacherStamp uint8
	teacherLease              modelLease
	hasRestarted              bool

	reports    [link.MaxCoreCount]uint8
	finalStamp uint8
	// newestUnmarked is the newest capture time that a core has forwarded without the mark, and
	// newestStamp the latest stamp that a core has given to viewers.
	newestUnmarked, newestStamp uint8
	// speakerCapture is the first capture time of a grant, or the last one forwarded before a release.
	speakerCapture uint8
}

type applyFunc func(action string, first, second int, change func(*stampingState))

func (m *stampingModel) expandState(state stampingState, emit func(modelStep, stampingState)) {
	var next stampingState
	apply := func(action string, first, second int, change func(*stampingState)) {
		next = state
		change(&next)
		m.clearUnusedFields(&next)
		if next != state {
			emit(modelStep{action, first, second}, next)
		}
	}
	if state.now < m.maxTime {
		apply("tick", int(state.now)+1, 0, func(s *stampingState) { s.now++ })
	}
	// The last session's leases end before the next session connects.
	if m.reloadsTeacher && !state.teacherLease.isReloaded && state.now > state.teacherLease.until {
		apply("reloadTeacher", 0, 0, func(s *stampingState) { s.teacherStamp, s.teacherLease = 0, modelLease{isReloaded: true} })
	}
	// A lease lasts for one time step, so one that arrives later can only confirm.
	apply("renewLease", int(state.teacherCore), 0, func(s *stampingState) {
		s.teacherLease.until, s.teacherLease.hasEvent = s.now, s.teacherStamp != 0
		m.applyLease(s, &s.cores[s.teacherCore], s.teacherLease)
	})
	m.expandFrames(&state, apply)
	for c := range m.coreCount {
		m.expandTeacher(&state, c, apply)
		m.expandPeers(&state, c, apply)
		m.expandStamps(&state, c, apply)
		m.expandSpeaker(&state, c, apply)
		m.expandConfirmation(&state, c, apply)
		m.expandReports(&state, c, apply)
	}
}

// applyLease sets raisedThrough to the earliest time at which the core can raise its reports.
func (m *stampingModel) applyLease(s *stampingState, c *modelCore, lease modelLease) {
	if c.lease.isReloaded != lease.isReloaded || c.raisedThrough == 0 {
		c.raisedThrough = s.now
	}
	if !m.confirmsEarly {
		c.raisedThrough = max(c.raisedThrough, lease.previousUntil+1)
	}
	lease.previousUntil = 0
	c.lease, c.lateLease = lease, modelLease{}
}

func (m *stampingModel) expandFrames(state *stampingState, apply applyFunc) {
	for i, frame := range state.frames[:m.frameCount] {
		for capture := state.now; frame.capture == 0 && capture <= state.now+m.teacherLead && (i == 0 || state.frames[i-1].capture != 0); capture++ {
			apply("captureFrame", i, int(capture), func(s *stampingState) {
				s.frames[i] = modelFrame{capture: capture, isMarked: s.teacherStamp != 0, isReloaded: s.teacherLease.isReloaded}
				s.frames[i].isSent[s.teacherCore] = true
			})
		}
		for c := range m.coreCount {
			hasLease := m.hasLease(&state.cores[c], frame.capture) && state.cores[c].lease.isReloaded == frame.isReloaded
			hasSubscription := state.cores[c].lease.until != 0 || state.cores[c].stamp != 0
			if frame.isSent[c] && hasSubscription && (hasLease || m.hasEventsThrough(state, c, frame.capture)) {
				apply("ingestFrame", c, i, func(s *stampingState) { m.ingestFrame(s, &s.cores[c], frame) })
			}
		}
	}
}

func (m *stampingModel) ingestFrame(s *stampingState, core *modelCore, frame modelFrame) {
	covers := func(stamp uint8) bool { return stamp != 0 && stamp <= frame.capture }
	if !frame.isMarked && !covers(core.lease.handedStamp) && !covers(core.stamp) {
		if s.newestUnmarked = max(s.newestUnmarked, frame.capture); core.stamp == 0 {
			core.unmarkedThrough = max(core.unmarkedThrough, frame.capture)
		}
	}
	core.ingestedThrough = max(core.ingestedThrough, frame.capture)
}

// hasLease follows core.hasLease. The first session is registered before the event commits. Any later
// barrier applies only once the core has the event, which hasEventsThrough covers.
func (m *stampingModel) hasLease(core *modelCore, time uint8) bool {
	isRegistered := m.ignoresRegistration || !core.lease.isReloaded && !core.isRestarted
	return isRegistered && core.lease.until != 0 && (time <= core.lease.until || m.ignoresLeaseEnd)
}

func (m *stampingModel) hasEventsThrough(s *stampingState, c int, time uint8) bool {
	for peer := range m.coreCount {
		if peer != c && time > s.cores[peer].heartbeatTime {
			return s.cores[c].stamp != 0
		}
	}
	return true
}

func (m *stampingModel) expandTeacher(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	if int(state.teacherCore) != c {
		apply("moveTeacher", c, 0, func(s *stampingState) {
			if s.teacherStamp != 0 && !s.cores[s.teacherCore].lease.hasEvent && s.teacherLease.until == s.now {
				s.teacherLease.hasEvent = true
				s.cores[s.teacherCore].lateLease = s.teacherLease
			}
			s.teacherCore, s.teacherLease.handedStamp, s.teacherLease.previousUntil = uint8(c), s.teacherStamp, s.teacherLease.until
			for i := range s.frames {
				s.frames[i].isSent[c] = s.frames[i].capture != 0 && s.frames[i].isReloaded == s.teacherLease.isReloaded
			}
		})
	}
	if core.lateLease.until != 0 {
		apply("receiveLateLease", c, 0, func(s *stampingState) { m.applyLease(s, &s.cores[c], core.lateLease) })
	}
	// A core without the teacher can do less, except to let a peer stamp by its clock.
	if m.promise == promiseStamps {
		apply("loseTeacher", c, 0, func(s *stampingState) { s.cores[c].lease, s.cores[c].raisedThrough = modelLease{}, 0 })
	}
	// A standby core sends the teacher events too.
	if core.stamp != 0 && state.teacherStamp == 0 {
		apply("deliverToTeacher", c, 0, func(s *stampingState) { s.teacherStamp = core.stamp })
	}
}

// expandPeers delivers the shared lease of core c, while that lacks the event.
func (m *stampingModel) expandPeers(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	for peer := range m.coreCount {
		if peer == c || core.stamp != 0 {
			continue
		}
		if m.isRelease && m.hasLease(&core, 0) && !core.lease.hasEvent {
			apply("shareLease", c, peer, func(s *stampingState) {
				s.cores[c].sharedUntil[peer] = max(core.sharedUntil[peer], core.lease.until)
				s.cores[peer].receivedUntil = max(s.cores[peer].receivedUntil, core.lease.until)
			})
		}
	}
}

// expandStamps follows core.chooseStamp, and the adoption of a peer's stamp or the final one.
func (m *stampingModel) expandStamps(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	if core.stamp != 0 {
		return
	}
	useStamp := func(action string, stamp, minReport uint8) {
		apply(action, c, int(stamp), func(s *stampingState) {
			s.cores[c].stamp, s.cores[c].report, s.cores[c].isConfirmed = stamp, max(stamp, minReport), false
			s.cores[c].unmarkedThrough, s.newestStamp = 0, max(s.newestStamp, stamp)
		})
	}
	minReport := max(core.ingestedThrough, core.forwardedThrough) + 1
	// Without a lease, every peer must have been alive since the commit, without the teacher and the event.
	hasIdlePeers := !state.hasRestarted
	for peer, other := range state.cores[:m.coreCount] {
		hasIdlePeers = hasIdlePeers && (peer == c || other.lease.until == 0 && other.stamp == 0)
	}
	if (m.hasLease(&core, state.now) || hasIdlePeers) && !core.lease.hasEvent || m.usesClockAfterTimeout {
		useStamp("stampByClock", max(state.now, core.ingestedThrough+1, core.forwardedThrough+1), minReport)
	}
	lowerBound := max(core.unmarkedThrough, core.forwardedThrough) + 1
	useStamp("stampByLowerBound", lowerBound, max(minReport, state.now+1))
	if core.lease.handedStamp != 0 {
		useStamp("adoptHandedStamp", max(core.lease.handedStamp, lowerBound), max(minReport, state.now+1))
	}
	if m.reportsAdoptedStamp {
		minReport = 0
	}
	for _, stamp := range [...]uint8{state.cores[0].stamp, state.cores[1].stamp, state.cores[2].stamp, state.finalStamp} {
		if stamp != 0 {
			useStamp("adoptStamp", stamp, minReport)
		}
	}
}

func (m *stampingModel) expandSpeaker(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	if !m.isRelease {
		if core.stamp != 0 && state.speakerCapture == 0 && (state.finalStamp != 0 || m.speaksBeforeFinalStamp) {
			apply("startSpeaker", c, 0, func(s *stampingState) { s.speakerCapture = max(core.stamp, s.finalStamp) })
		}
		return
	}
	for capture := uint8(1); capture <= state.now; capture++ {
		hasProof := m.hasLease(&core, capture) || capture <= core.receivedUntil && (!core.isRestarted || m.ignoresRegistration) || m.hasEventsThrough(state, c, capture)
		if core.stamp > capture || core.stamp == 0 && hasProof && !core.lease.hasEvent {
			apply("forwardSpeakerFrame", c, int(capture), func(s *stampingState) {
				s.speakerCapture, s.cores[c].forwardedThrough = max(s.speakerCapture, capture), max(core.forwardedThrough, capture)
			})
		}
	}
}

// expandConfirmation follows core.confirmStamps.
func (m *stampingModel) expandConfirmation(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	if core.stamp == 0 || !core.lease.hasEvent || core.isConfirmed || state.now < core.raisedThrough {
		return
	}
	report := core.report
	if !m.confirmsOriginalStamp {
		report = max(report, core.raisedThrough+1)
	}
	for peer, other := range state.cores[:m.coreCount] {
		switch {
		case peer == c || m.ignoresSharedLease:
		case other.stamp != 0 && !other.isRestarted:
			report = max(report, min(other.forwardedThrough, other.receivedUntil)+1)
		case state.now > core.sharedUntil[peer]:
			report = max(report, core.sharedUntil[peer]+1)
		default:
			return
		}
	}
	apply("confirmStamp", c, int(report), func(s *stampingState) { s.cores[c].report, s.cores[c].isConfirmed = report, true })
}

func (m *stampingModel) expandReports(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	if core.report != 0 && state.finalStamp == 0 {
		apply("commitReport", c, int(core.report), func(s *stampingState) {
			if s.reports[c] = max(s.reports[c], core.report); !slices.Contains(s.reports[:m.coreCount], 0) || core.isConfirmed || m.finalizesOneReport {
				s.finalStamp = slices.Max(s.reports[:])
				clear(s.reports[:])
			}
		})
	}
	isOnlyCopy := m.isRelease && (core.isConfirmed || state.finalStamp != 0)
	for peer, other := range state.cores {
		isOnlyCopy = isOnlyCopy && (peer == c || other.stamp == 0)
	}
	if m.restartsCore && !state.hasRestarted && state.now < m.maxTime && (!isOnlyCopy || m.losesConfirmedRelease) {
		apply("restartCore", c, 0, func(s *stampingState) {
			s.now, s.hasRestarted = s.now+1, true
			if s.cores[c] = (modelCore{heartbeatTime: core.heartbeatTime, report: core.report, isConfirmed: core.isConfirmed, isRestarted: true}); !m.forgetsFrames {
				s.cores[c].ingestedThrough = s.now
			}
			// The new process gets no heartbeat from before its start.
			for peer := range s.cores {
				if peer != c {
					s.cores[peer].heartbeatTime = 0
				}
			}
			// The teacher's next connection to the core counts as a move.
			if int(s.teacherCore) == c {
				s.teacherLease.handedStamp, s.teacherLease.previousUntil = s.teacherStamp, s.teacherLease.until
			}
		})
	}
}

// stampingPromise is a property of an event that has a final stamp.
type stampingPromise uint8

const (
	// promiseMarks: no core forwards a teacher's frame from the final stamp on without the event's mark.
	promiseMarks stampingPromise = iota
	// promiseStamps: no core gives viewers a stamp after the final one.
	promiseStamps
	// promiseGrant: no speaker's frame is forwarded outside its grant.
	promiseGrant
)

func (m *stampingModel) breaksPromise(s *stampingState) bool {
	return s.finalStamp != 0 && (s.newestUnmarked >= s.finalStamp || s.newestStamp > s.finalStamp ||
		s.speakerCapture != 0 && (s.speakerCapture >= s.finalStamp) == m.isRelease)
}

// clearUnusedFields merges the states that differ only in fields without an effect on m.promise.
func (m *stampingModel) clearUnusedFields(s *stampingState) {
	if m.promise != promiseMarks {
		s.newestUnmarked = 0
	}
	if m.promise != promiseStamps {
		s.newestStamp = 0
	}
	if m.promise != promiseGrant {
		s.speakerCapture = 0
	}
	s.teacherLease.hasEvent = false
	if s.finalStamp != 0 {
		// The teacher's leases now matter only to the cores that lack the event.
		s.teacherLease.previousUntil = 0
	}
	for c := range m.coreCount {
		core := &s.cores[c]
		if s.finalStamp != 0 {
			core.report, core.isConfirmed, core.raisedThrough, core.sharedUntil = 0, false, 0, [link.MaxCoreCount]uint8{}
		}
		if core.stamp != 0 {
			// The core now uses its lease only to confirm, and for the stamps of frames.
			if core.lease.until, core.lateLease.until = min(core.lease.until, 1), min(core.lateLease.until, 1); m.frameCount == 0 {
				core.lease.handedStamp, core.lateLease.handedStamp = 0, 0
			}
			if core.isConfirmed || s.finalStamp != 0 {
				core.lease, core.lateLease, core.raisedThrough = modelLease{handedStamp: core.lease.handedStamp}, modelLease{}, 0
			}
			for i := range s.frames {
				// A frame from the stamp on gets the mark.
				s.frames[i].isSent[c] = s.frames[i].isSent[c] && !s.frames[i].isMarked && (s.frames[i].capture < core.stamp || m.restartsCore && !s.hasRestarted)
			}
			core.ingestedThrough = 0
		}
		if core.stamp == 0 && (m.frameCount > 0 || m.isRelease) {
			core.heartbeatTime = s.now - 1
		}
	}
}

func TestStampingModel(t *testing.T) {
	t.Parallel()
	for name, model := range map[string]stampingModel{
		"marks":   {promise: promiseMarks},
		"stamps":  {promise: promiseStamps},
		"grant":   {promise: promiseGrant},
		"release": {promise: promiseGrant, isRelease: true},
	} {
		for _, fault := range []string{"reload", "restart"} {
			model := model
			model.reloadsTeacher, model.restartsCore = fault == "reload", fault == "restart"
			var sizes []stampingSize
			// A reload doubles the states, and those of marks and releases are the most.
			if model.restartsCore || model.promise != promiseMarks && !model.isRelease || *largeModels {
				sizes = append(sizes, smallStampingSize)
			}
			if *largeModels && model.restartsCore {
				sizes = append(sizes, stampingSize{maxTime: 3, frameCount: 1, coreCount: 2})
			}
			// The search of a release with three cores does not end within five minutes.
			if *largeModels && model.restartsCore && !model.isRelease {
				sizes = append(sizes, stampingSize{maxTime: 1, frameCount: 1, coreCount: 3})
			}
			for _, size := range sizes {
				t.Run(fmt.Sprintf("%s with a %s, %+v", name, fault, size), func(t *testing.T) {
					t.Parallel()
					checkStampingModel(t, model, size, false)
				})
			}
		}
	}
}

// TestStampingModelWithMoreFrames covers the frames that TestStampingModel omits to bound its states.
func TestStampingModelWithMoreFrames(t *testing.T) {
	if !*largeModels {
		t.Skip("it needs the flag for large models")
	}
	twoFrames := stampingSize{maxTime: 2, frameCount: 2, coreCount: 2}
	for name, model := range map[string]stampingModel{
		"marks of two frames":          {stampingSize: twoFrames, promise: promiseMarks},
		"marks with a leading clock":   {stampingSize: smallStampingSize, promise: promiseMarks, teacherLead: 1, restartsCore: true},
		"stamps with a leading clock":  {stampingSize: smallStampingSize, promise: promiseStamps, teacherLead: 1},
		"stamps with a frame, restart": {stampingSize: smallStampingSize, promise: promiseStamps, restartsCore: true},
		"stamps with a frame, reload":  {stampingSize: smallStampingSize, promise: promiseStamps, reloadsTeacher: true},
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, trace := searchStates(stampingState{now: 1}, model.expandState, model.breaksPromise)
			requireSearchResult(t, stateCount, trace, false)
		})
	}
}

func TestStampingModelCounterexamples(t *testing.T) {
	t.Parallel()
	for name, model := range map[string]stampingModel{
		"limit: lost release":       {promise: promiseGrant, isRelease: true, restartsCore: true, losesConfirmedRelease: true},
		"reports adopted stamp":     {promise: promiseMarks, reportsAdoptedStamp: true},
		"confirms early":            {promise: promiseGrant, isRelease: true, confirmsEarly: true},
		"confirms original stamp":   {promise: promiseMarks, confirmsOriginalStamp: true},
		"ignores lease end":         {promise: promiseGrant, isRelease: true, ignoresLeaseEnd: true},
		"ignores reload":            {promise: promiseMarks, ignoresRegistration: true, reloadsTeacher: true},
		"ignores restart":           {promise: promiseMarks, ignoresRegistration: true, restartsCore: true},
		"ignores shared lease":      {promise: promiseGrant, isRelease: true, ignoresSharedLease: true},
		"finalizes one report":      {promise: promiseMarks, finalizesOneReport: true},
		"forgets frames":            {promise: promiseMarks, forgetsFrames: true, restartsCore: true},
		"speaks before final stamp": {promise: promiseGrant, speaksBeforeFinalStamp: true},
		"uses clock after timeout":  {promise: promiseStamps, usesClockAfterTimeout: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			size := smallStampingSize
			if model.ignoresLeaseEnd || model.usesClockAfterTimeout || model.losesConfirmedRelease {
				size.maxTime++
			}
			checkStampingModel(t, model, size, true)
		})
	}
}

func checkStampingModel(t *testing.T, model stampingModel, size stampingSize, expectsCounterexample bool) {
	t.Helper()
	if model.stampingSize = size; model.promise != promiseMarks && size.frameCount == 1 {
		model.frameCount = 0
	}
	stateCount, trace := searchStates(stampingState{now: 1}, model.expandState, model.breaksPromise)
	requireSearchResult(t, stateCount, trace, expectsCounterexample)
}
