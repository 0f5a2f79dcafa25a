package replica

import (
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

	// The faults that break a promise. docs/floor.md states each as a limit.
	//
	// hasStaleSubscriptions lets a core miss that the teacher has left it. It then stamps by its clock, takes
	// a confirmation, or ingests frames after the teacher's return without the handed stamps.
	hasStaleSubscriptions bool
	// reloadsTeacher starts a session without the event, on a core that may lack it too.
	reloadsTeacher bool
	// restartsFromPeer lets a restarted core forward video with only the events that its peers have.
	restartsFromPeer bool
	// partitionsSpeaker lets a core forward a speaker's frames without waiting for its peers' stamps.
	partitionsSpeaker bool

	// The mutations, each of which must break a promise.
	//
	// reportsAdoptedStamp reports the peer's stamp even if this core has forwarded a later frame.
	reportsAdoptedStamp bool
	// erasesMark replaces the teacher's mark with the core's own if the core has the event. That matters
	// only where the core's stamp is after the final one.
	erasesMark bool
	// confirmsOriginalStamp does not raise a report when the teacher arrives.
	confirmsOriginalStamp bool
	// forgetsFrames lets a restarted core report a stamp from before its start.
	forgetsFrames bool
	// forgetsReport lets a restarted core forward frames without the mark of an event that it may have reported.
	forgetsReport bool
	// finalizesOneReport needs neither a second report nor a confirmation.
	finalizesOneReport bool
	// speaksBeforeFinalStamp starts the speaker at a core's stamp of the grant.
	speaksBeforeFinalStamp bool
	// usesClockAfterTimeout and usesClockAfterRestart stamp by the clock where the code uses a lower bound.
	usesClockAfterTimeout, usesClockAfterRestart bool
}

type stampingSize struct {
	maxTime               uint8
	frameCount, coreCount int
}

var smallStampingSize = stampingSize{maxTime: 2, frameCount: 1, coreCount: 2}

// modelSubscription is the teacher's. stamp is 0 if the teacher lacked the event when it subscribed.
type modelSubscription struct {
	isMain bool
	stamp  uint8
}

type modelCore struct {
	// stamp is 0 while the core lacks the event. The next two are the fields of core.videoMarks.
	stamp, ingestedThrough, unmarkedThrough uint8
	// report is the newest report that the core has sent. It outlives a restart.
	report                    uint8
	isConfirmed, hasDelivered bool
	marksAllFrames            bool
	// isCurrent is set while subscription is the newest that the teacher has sent.
	subscription modelSubscription
	isCurrent    bool
}

type modelFrame struct {
	capture  uint8
	isMarked bool
	// isSent is set for each core that the teacher has sent the frame to. A move sends it again.
	isSent [link.MaxCoreCount]bool
}

type stampingState struct {
	now    uint8
	cores  [link.MaxCoreCount]modelCore
	frames [2]modelFrame

	// teacherStamp is 0 while the teacher lacks the event. handedStamp is its value at the last move.
	teacherCore, teacherStamp, handedStamp uint8
	hasRestarted, hasReloaded              bool

	reports    [link.MaxCoreCount]uint8
	finalStamp uint8
	// newestUnmarked is the newest capture time that a core has forwarded without the mark, and
	// newestStamp the latest stamp that a core has given to viewers.
	newestUnmarked, newestStamp uint8
	// speakerCapture is the first capture time of a grant, or the last one forwarded before a release.
	speakerCapture uint8
}

type applyFunc func(action string, first, second int, change func(*stampingState))

func (s *stampingState) getSubscription(c int) modelSubscription {
	if int(s.teacherCore) != c {
		return modelSubscription{}
	}
	return modelSubscription{isMain: true, stamp: s.handedStamp}
}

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
	if m.reloadsTeacher && !state.hasReloaded {
		apply("reloadTeacher", 0, 0, func(s *stampingState) {
			s.teacherStamp, s.handedStamp, s.hasReloaded, s.cores[s.teacherCore].isCurrent = 0, 0, true, false
		})
	}
	for i, frame := range state.frames[:m.frameCount] {
		// The teacher's clock can lead the cores' by one tick.
		for capture := state.now; frame.capture == 0 && capture <= state.now+1 && (i == 0 || state.frames[i-1].capture != 0); capture++ {
			apply("captureFrame", i, int(capture), func(s *stampingState) {
				s.frames[i] = modelFrame{capture: capture, isMarked: s.teacherStamp != 0}
				s.frames[i].isSent[s.teacherCore] = true
			})
		}
		for c := range m.coreCount {
			if frame.isSent[c] && state.cores[c].subscription.isMain {
				apply("ingestFrame", c, i, func(s *stampingState) { m.ingestFrame(s, &s.cores[c], frame) })
			}
		}
	}
	for c := range m.coreCount {
		m.expandTeacher(&state, c, apply)
		m.expandStamps(&state, c, apply)
		m.expandSpeaker(&state, c, apply)
		m.expandReports(&state, c, apply)
	}
}

func (m *stampingModel) ingestFrame(s *stampingState, core *modelCore, frame modelFrame) {
	covers := func(stamp uint8) bool { return stamp != 0 && stamp <= frame.capture }
	keepsMark := (frame.isMarked || covers(core.subscription.stamp)) && (core.stamp == 0 || !m.erasesMark)
	if !keepsMark && !core.marksAllFrames && !covers(core.stamp) {
		if s.newestUnmarked = max(s.newestUnmarked, frame.capture); core.stamp == 0 {
			core.unmarkedThrough = max(core.unmarkedThrough, frame.capture)
		}
	}
	core.ingestedThrough = max(core.ingestedThrough, frame.capture)
}

// mayRelyOnSubscription reports whether core c acts as the teacher's core.
func (m *stampingModel) mayRelyOnSubscription(s *stampingState, c int) bool {
	return s.cores[c].subscription.isMain && (m.hasStaleSubscriptions || s.cores[c].isCurrent)
}

func (m *stampingModel) expandTeacher(state *stampingState, c int, apply applyFunc) {
	core := state.cores[c]
	if int(state.teacherCore) != c {
		apply("moveTeacher", c, 0, func(s *stampingState) {
			s.cores[c].isCurrent, s.cores[s.teacherCore].isCurrent = false, false
			if !m.hasStaleSubscriptions {
				s.cores[c].subscription = modelSubscription{}
			}
			s.teacherCore, s.handedStamp = uint8(c), s.teacherStamp
			for i := range s.frames {
				s.frames[i].isSent[c] = s.frames[i].capture != 0
			}
		})
	}
	// A subscription takes longer to arrive than the teacher's clock can lead.
	if !core.isCurrent && !slices.ContainsFunc(state.frames[:], func(f modelFrame) bool { return f.capture > state.now }) {
		apply("receiveSubscription", c, 0, func(s *stampingState) {
			core := &s.cores[c]
			if core.subscription, core.isCurrent = s.getSubscription(c), true; core.subscription.isMain && !m.confirmsOriginalStamp {
				if core.ingestedThrough = max(core.ingestedThrough, s.now); core.stamp != 0 && !core.isConfirmed {
					core.report = max(core.report, core.ingestedThrough+1)
				}
			}
		})
	}
	// A standby core sends the teacher events too.
	if core.stamp != 0 {
		apply("deliverToTeacher", c, 0, func(s *stampingState) {
			if s.cores[c].hasDelivered = true; s.teacherStamp == 0 {
				s.teacherStamp = core.stamp
			}
		})
	}
	if core.stamp != 0 && (core.hasDelivered || core.subscription.stamp != 0) && m.mayRelyOnSubscription(state, c) {
		apply("receiveConfirmation", c, 0, func(s *stampingState) { s.cores[c].isConfirmed = true })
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
	minReport := core.ingestedThrough + 1
	if m.isRelease {
		minReport = max(minReport, state.speakerCapture+1)
	}
	isTeachersCore := m.mayRelyOnSubscription(state, c) && core.subscription.stamp == 0
	if (isTeachersCore || m.usesClockAfterTimeout) && (!core.marksAllFrames || m.usesClockAfterRestart) {
		useStamp("stampByClock", max(state.now, minReport), 0)
	}
	useStamp("stampByLowerBound", core.unmarkedThrough+1, max(minReport, state.now+1))
	if m.reportsAdoptedStamp {
		minReport = 0
	}
	for _, stamp := range [...]uint8{state.cores[0].stamp, state.cores[1].stamp, state.cores[2].stamp, core.subscription.stamp, state.finalStamp} {
		if stamp != 0 {
			useStamp("adoptStamp", stamp, minReport)
		}
	}
}

func (m *stampingModel) expandSpeaker(state *stampingState, c int, apply applyFunc) {
	if m.isRelease {
		isReleased := func(core modelCore) bool { return core.report != 0 }
		// A viewer plays the frame if it lacks the release, or has a later stamp for it.
		isHeld := !m.partitionsSpeaker && (state.finalStamp != 0 || slices.ContainsFunc(state.cores[:], isReleased))
		if core := state.cores[c]; core.stamp > state.now || core.stamp == 0 && !isHeld && !core.marksAllFrames {
			apply("forwardSpeakerFrame", c, int(state.now), func(s *stampingState) { s.speakerCapture = s.now })
		}
		return
	}
	if start := state.cores[c].stamp; start != 0 && state.speakerCapture == 0 && (state.finalStamp != 0 || m.speaksBeforeFinalStamp) {
		apply("startSpeaker", c, 0, func(s *stampingState) { s.speakerCapture = max(start, s.finalStamp) })
	}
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
	// A restart takes as long as the teacher's clock can lead.
	if !state.hasRestarted && state.now < m.maxTime {
		apply("restartCore", c, 0, func(s *stampingState) {
			s.now, s.hasRestarted = s.now+1, true
			s.cores[c] = modelCore{report: core.report, isConfirmed: core.isConfirmed}
			isKnownToPeer := slices.ContainsFunc(s.cores[:], func(peer modelCore) bool { return peer.stamp != 0 })
			if s.cores[c].marksAllFrames = !m.forgetsReport && (isKnownToPeer || !m.restartsFromPeer); !m.forgetsFrames {
				s.cores[c].ingestedThrough = s.now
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
	for c := range m.coreCount {
		core := &s.cores[c]
		if s.finalStamp != 0 {
			core.report, core.isConfirmed = 0, false
		}
		core.hasDelivered = core.hasDelivered && !core.isConfirmed && s.finalStamp == 0
		core.isCurrent = core.isCurrent && core.subscription.isMain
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
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sizes := []stampingSize{smallStampingSize}
			if *largeModels {
				sizes = []stampingSize{{maxTime: 3, frameCount: 1, coreCount: 2}, {maxTime: 2, frameCount: 2, coreCount: 2}, {maxTime: 1, frameCount: 1, coreCount: 3}}
			}
			for _, size := range sizes {
				checkStampingModel(t, model, size, false)
			}
		})
	}
}

func TestStampingModelCounterexamples(t *testing.T) {
	t.Parallel()
	for name, model := range map[string]stampingModel{
		"limit: stale confirmation":  {promise: promiseMarks, hasStaleSubscriptions: true},
		"limit: stale subscriptions": {promise: promiseStamps, hasStaleSubscriptions: true},
		"limit: teacher reloads":     {promise: promiseMarks, reloadsTeacher: true},
		"limit: restart from peer":   {promise: promiseMarks, restartsFromPeer: true},
		"limit: partitioned speaker": {promise: promiseGrant, isRelease: true, partitionsSpeaker: true},
		"reports adopted stamp":      {promise: promiseMarks, reportsAdoptedStamp: true},
		"erases mark":                {promise: promiseMarks, erasesMark: true, usesClockAfterTimeout: true},
		"confirms original stamp":    {promise: promiseMarks, confirmsOriginalStamp: true},
		"finalizes one report":       {promise: promiseMarks, finalizesOneReport: true},
		"forgets frames":             {promise: promiseMarks, forgetsFrames: true},
		"forgets report":             {promise: promiseMarks, forgetsReport: true},
		"speaks before final stamp":  {promise: promiseGrant, speaksBeforeFinalStamp: true},
		"uses clock after timeout":   {promise: promiseStamps, usesClockAfterTimeout: true},
		"uses clock after restart":   {promise: promiseStamps, usesClockAfterRestart: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkStampingModel(t, model, smallStampingSize, true)
		})
	}
}

func checkStampingModel(t *testing.T, model stampingModel, size stampingSize, expectsCounterexample bool) {
	t.Helper()
	if model.stampingSize = size; model.promise == promiseGrant && size == smallStampingSize {
		model.frameCount = 0
	}
	stateCount, trace := searchStates(stampingState{now: 1}, model.expandState, model.breaksPromise)
	requireSearchResult(t, stateCount, trace, expectsCounterexample)
}
