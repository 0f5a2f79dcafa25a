package replica

import "testing"

// stampingModel follows one committed event through two cores, the teacher's client and floor control.
// A viewer can show a frame without the event exactly if a core has forwarded it without the mark.
// Every message can be delayed for any time, so a leader's death is covered as a delay of the reports.
type stampingModel struct {
	maxTime    uint8
	frameCount int

	// The mutations, each of which must break the protocol.
	//
	// reportsAdoptedStamp reports the peer's stamp even if this core has forwarded a later frame.
	reportsAdoptedStamp bool
	// erasesMark replaces the teacher's mark with the core's own if the core has the event.
	erasesMark bool
	// confirmsOriginalStamp confirms a stamp even if the teacher captured a later frame before it had the event.
	confirmsOriginalStamp bool
	// forgetsFrames lets a restarted core report a stamp from before its start.
	forgetsFrames bool
	// forgetsReport lets a restarted core forward frames without the mark of an event that it may have reported.
	forgetsReport bool
	// finalizesOneReport needs neither a second report nor a confirmation.
	finalizesOneReport bool
}

type modelCore struct {
	// stamp is 0 while the core lacks the event. newestCapture covers the frames that it has ingested.
	stamp, newestCapture uint8
	// report is the newest report that the core has sent. It outlives a restart.
	report                    uint8
	isConfirmed, hasDelivered bool
	marksAllFrames            bool
}

type modelFrame struct {
	capture  uint8
	isMarked bool
	// isSent is set for each core that the teacher has sent the frame to. A move sends it again.
	isSent [2]bool
}

type stampingState struct {
	now    uint8
	cores  [2]modelCore
	frames [2]modelFrame

	teacherCore     uint8
	teacherHasEvent bool
	hasRestarted    bool

	reports    [2]uint8
	finalStamp uint8
	// newestUnmarked is the newest capture time that a core has forwarded without the mark.
	newestUnmarked uint8
}

func (m *stampingModel) expandState(state stampingState, emit func(modelStep, stampingState)) {
	apply := func(action string, first, second int, change func(*stampingState)) {
		next := state
		change(&next)
		emit(modelStep{action, first, second}, next)
	}
	if state.now < m.maxTime {
		apply("tick", int(state.now)+1, 0, func(s *stampingState) { s.now++ })
	}
	apply("moveTeacher", 1-int(state.teacherCore), 0, func(s *stampingState) {
		s.teacherCore = 1 - s.teacherCore
		for i := range s.frames {
			s.frames[i].isSent[s.teacherCore] = s.frames[i].capture != 0
		}
	})
	for i, frame := range state.frames[:m.frameCount] {
		// The teacher's clock can lead the cores' by one tick.
		for capture := state.now; frame.capture == 0 && capture <= state.now+1 && (i == 0 || state.frames[i-1].capture != 0); capture++ {
			apply("captureFrame", i, int(capture), func(s *stampingState) {
				s.frames[i] = modelFrame{capture: capture, isMarked: s.teacherHasEvent}
				s.frames[i].isSent[s.teacherCore] = true
			})
		}
		for c := range state.cores {
			if frame.isSent[c] {
				apply("ingestFrame", c, i, func(s *stampingState) { m.ingestFrame(s, &s.cores[c], frame) })
			}
		}
	}
	for c := range state.cores {
		m.expandCore(&state, c, apply)
	}
}

func (m *stampingModel) ingestFrame(s *stampingState, core *modelCore, frame modelFrame) {
	keepsMark := frame.isMarked && (core.stamp == 0 || !m.erasesMark)
	if !keepsMark && !core.marksAllFrames && (core.stamp == 0 || core.stamp > frame.capture) {
		s.newestUnmarked = max(s.newestUnmarked, frame.capture)
	}
	core.newestCapture = max(core.newestCapture, frame.capture)
}

func (m *stampingModel) expandCore(state *stampingState, c int, apply func(string, int, int, func(*stampingState))) {
	core, peer := state.cores[c], state.cores[1-c]
	useStamp := func(action string, stamp, report uint8) {
		apply(action, c, int(stamp), func(s *stampingState) {
			s.cores[c].stamp, s.cores[c].report, s.cores[c].isConfirmed = stamp, report, false
		})
	}
	if core.stamp == 0 {
		own := max(state.now, core.newestCapture+1)
		useStamp("stampEvent", own, own)
		if peer.stamp != 0 && m.reportsAdoptedStamp {
			useStamp("adoptStamp", peer.stamp, peer.stamp)
		} else if peer.stamp != 0 {
			useStamp("adoptStamp", peer.stamp, max(peer.stamp, core.newestCapture+1))
		}
	}
	if core.stamp != 0 && int(state.teacherCore) == c {
		apply("deliverToTeacher", c, 0, func(s *stampingState) { s.teacherHasEvent, s.cores[c].hasDelivered = true, true })
	}
	if core.hasDelivered && !core.isConfirmed {
		apply("receiveConfirmation", c, 0, func(s *stampingState) {
			s.cores[c].isConfirmed = true
			for _, frame := range s.frames {
				if !frame.isMarked && !m.confirmsOriginalStamp {
					s.cores[c].report = max(s.cores[c].report, frame.capture+1)
				}
			}
		})
	}
	if core.report != 0 && state.finalStamp == 0 {
		apply("commitReport", c, int(core.report), func(s *stampingState) {
			if s.reports[c] = max(s.reports[c], core.report); s.reports[1-c] != 0 || core.isConfirmed || m.finalizesOneReport {
				s.finalStamp, s.reports = max(s.reports[0], s.reports[1]), [2]uint8{}
			}
		})
	}
	// A restart takes longer than the teacher's clock can lead. The new process forwards no video before it
	// has floor control's state, which includes every committed event.
	if !state.hasRestarted && state.now+2 <= m.maxTime {
		apply("restartCore", c, 0, func(s *stampingState) {
			s.now, s.hasRestarted = s.now+2, true
			s.cores[c] = modelCore{report: core.report, isConfirmed: core.isConfirmed, marksAllFrames: !m.forgetsReport}
			if !m.forgetsFrames {
				s.cores[c].newestCapture = s.now - 1
			}
		})
	}
}

// TestStampingModel checks that no viewer can show a teacher's frame that was captured at or after an
// acknowledged event's final stamp without that event.
func TestStampingModel(t *testing.T) {
	t.Parallel()
	for name, mutate := range map[string]func(*stampingModel){
		"safe rules":              nil,
		"reports adopted stamp":   func(m *stampingModel) { m.reportsAdoptedStamp = true },
		"erases mark":             func(m *stampingModel) { m.erasesMark = true },
		"confirms original stamp": func(m *stampingModel) { m.confirmsOriginalStamp = true },
		"finalizes one report":    func(m *stampingModel) { m.finalizesOneReport = true },
		"forgets frames":          func(m *stampingModel) { m.forgetsFrames = true },
		"forgets report":          func(m *stampingModel) { m.forgetsReport = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := stampingModel{maxTime: 3, frameCount: 1}
			if *largeModels {
				model.maxTime, model.frameCount = 4, 2
			}
			if mutate != nil {
				mutate(&model)
			}
			stateCount, trace := searchStates(stampingState{now: 1}, model.expandState, func(s *stampingState) bool {
				return s.finalStamp != 0 && s.newestUnmarked >= s.finalStamp
			})
			requireSearchResult(t, stateCount, trace, mutate != nil)
		})
	}
}
