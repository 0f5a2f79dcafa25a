package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// handoff is one promotion or demotion. Playing records its holes, and the evaluation of its frames the rest.
type handoff struct {
	isUp            bool
	times, captures interval
	// settleDuration is neverDuration until it has settled.
	settleDuration time.Duration
	// holes lists the holes not yet evaluated, and holeDuration sums all.
	holes        []hole
	holeDuration time.Duration

	// kind is the worst kind of the client's and the teacher's link, if hasTeacherFrames.
	kind             linkKind
	hasTeacherFrames bool
	gaps             Measure
	// speech counts the frames of all voices that had to be played, by the kind of the pair of links.
	speech [kindCount]Measure
	// skippedRun is the teacher's speech skipped since the last frame played, and longestRun the largest so far.
	skippedRun time.Duration
	longestRun Sample
	// excusedStall sums the parts of holes that blackouts forced, and failover the time that T15 covers.
	excusedStall, failover time.Duration
}

// hole is a time without output in the teacher's voice. The frame of the time nextCapture ends it.
type hole struct {
	interval
	nextCapture timeline.Instant
}

func (h *handoff) hasSettled() bool { return h.settleDuration < neverDuration }

// evaluateSkip evaluates an audio frame of any voice in h.
func (e *frameEvaluator) evaluateSkip(h *handoff, f *expectedFrame) {
	isTeacher := f.publication.Teacher
	if isTeacher && f.mark.isPlayed() {
		h.skippedRun = 0
	}
	if !f.isSpeech() || !isTeacher && !f.carried.speakerAudio {
		return
	}
	v := verdictPassed
	if !f.mark.isPlayed() {
		v = excuseIf(e.config.Link.isFrameExcused(f.publishedFrame, skipDeadline))
	}
	speech := &h.speech[e.getPairKind(&f.publishedFrame)]
	speech.addVerdict(v, e.makeSample(f.Capture, 0))
	if v == verdictFailed {
		speech.addMiss(f.Capture)
	}
	if isTeacher && v == verdictFailed {
		h.skippedRun += wire.AudioFrameDuration
		if h.skippedRun > h.longestRun.Duration {
			h.longestRun = e.makeSample(f.Capture, h.skippedRun)
		}
	}
}

// evaluateHoles evaluates the hole that f, a frame of the teacher, ends in any handoff.
func (e *frameEvaluator) evaluateHoles(f *expectedFrame, isFailingOver bool) {
	for _, h := range e.handoff.pending {
		if h.captures.containsTime(f.Capture) {
			h.kind, h.hasTeacherFrames = max(h.kind, e.getPairKind(&f.publishedFrame)), true
			if isFailingOver {
				h.failover += wire.AudioFrameDuration
			}
		}
		for ; len(h.holes) > 0 && h.holes[0].nextCapture <= f.Capture; h.holes = h.holes[1:] {
			if h.holes[0].nextCapture == f.Capture && !isFailingOver {
				e.evaluateHole(h, h.holes[0], e.config.Link.computeDueTime(f.publishedFrame))
			}
		}
	}
}

func (r *Recorder) evaluateHole(h *handoff, silence hole, nextDue dueTime) {
	if nextDue.hasMetBlackout {
		h.excusedStall += max(min(nextDue.time, silence.end).Sub(silence.start), 0)
	}
	if silence.getDuration() > maxGap {
		isUnavoidable := nextDue.hasMetBlackout && silence.end.Sub(nextDue.time) <= maxGap
		h.gaps.addVerdict(excuseIf(isUnavoidable), r.makeSample(silence.nextCapture, silence.getDuration()))
		if !isUnavoidable {
			h.gaps.addMiss(silence.nextCapture)
		}
	}
}

// finishHandoffs adds the samples of the handoffs whose frames were all captured before end. One that ended in
// a hole waits for the end of that.
func (r *Recorder) finishHandoffs(end timeline.Instant) {
	state := &r.handoff
	state.stageIntervals = slices.DeleteFunc(state.stageIntervals, func(i interval) bool { return i.end <= end.Add(-driftHorizon) })
	state.pending = slices.DeleteFunc(state.pending, func(h *handoff) bool {
		isComplete := h.captures.end < min(end, state.position).Add(-liveDeadline) && len(h.holes) == 0
		if isComplete {
			r.finishHandoff(h)
		}
		return isComplete
	})
}

func (r *Recorder) finishHandoff(h *handoff) {
	addMeasure := func(id metricID, measure *Measure) {
		r.updateMeasures(id, h.times.start, func(m *Measure) { m.mergeMeasure(measure) })
	}
	// A handoff is one sample. One that passes only by an excuse stays in the count, like a recovering frame.
	addHandoff := func(id metricID, measure *Measure) {
		v := verdictPassed
		if measure.Failed > 0 {
			v = verdictFailed
		} else if measure.Excused > 0 {
			v = verdictRecovering
		}
		r.updateMeasuresOnce(id, h.times.start, func(m *Measure) {
			m.addVerdict(v, measure.Worst)
			if v == verdictFailed {
				m.addMiss(measure.Worst.Time)
			}
		})
	}
	addMeasure(metricCleanSkippedSpeech, &h.speech[kindClean])
	if h.speech[kindLossy].Total > 0 {
		addHandoff(metricSkips, &h.speech[kindLossy])
	}
	if h.speech[kindNarrow].Total > 0 {
		addHandoff(metricNarrowSkips, &h.speech[kindNarrow])
	}
	if !h.hasTeacherFrames {
		return
	}
	r.updateMeasures(metricSkippedRun, h.times.start, func(m *Measure) { m.addDuration(verdictPassed, h.longestRun) })
	switch h.kind {
	case kindClean:
		h.gaps.Total = max(h.gaps.Total, h.gaps.Excused+1)
		addMeasure(metricCleanGaps, &h.gaps)
	case kindLossy:
		addHandoff(metricGaps, &h.gaps)
	default:
		addHandoff(metricNarrowGaps, &h.gaps)
	}
	r.evaluateSettling(h)
}

// evaluateSettling subtracts the allowance for excused stalls. It gives no sample if the next handoff or Leave
// interrupted one that could still settle in time.
func (r *Recorder) evaluateSettling(h *handoff) {
	allowance, d := stallAllowance*h.excusedStall+h.failover, h.settleDuration
	if h.hasSettled() {
		d = max(d-allowance, 0)
	} else if h.times.getDuration() <= settleDeadline+allowance+settledFrameCount*wire.AudioFrameDuration {
		return
	}
	id := metricSettle
	if h.kind == kindClean && h.isUp {
		id = metricCleanSettleUp
	} else if h.kind == kindClean {
		id = metricCleanSettleDown
	}
	r.addDuration(id, h.times.start, d, verdictPassed)
}
