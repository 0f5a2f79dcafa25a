package check

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// A voice recovers if it advances by at most recoveryStep for each frame, and recoveryTolerance in all.
	recoveryStep      = 17 * time.Millisecond
	recoveryTolerance = 2 * time.Millisecond
	// maxFailoverDuration bounds the time in which T15 replaces T5, T7 and the gaps and times of T6.
	maxFailoverDuration = 6 * time.Second
)

// audioState follows one voice through the frames that have been evaluated.
type audioState struct {
	// delay is that of the last frame played, or 0 before one.
	delay time.Duration
	// missedDue is the latest due time of the frames since then that met a blackout.
	missedDue dueTime
	// pauseDelay is the part of delay that was added in a pause without a blackout, and is not yet removed.
	pauseDelay time.Duration
	// The voice trails after an excused stall, until its delay is baseDelay again or it captures at trailsUntil.
	baseDelay   time.Duration
	trailsUntil timeline.Instant
	// caughtUpAt is the capture time of the first frame that was on time after the client's core last failed.
	caughtUpAt timeline.Instant
}

func (f *publishedFrame) isSpeech() bool { return f.Flags&flagSpeech != 0 }

// getKind returns the kind of the publisher's link.
func (f *publishedFrame) getKind() linkKind {
	return makeLinkKind(f.Flags&flagLossy != 0, f.Flags&flagNarrow != 0)
}

func (e *frameEvaluator) getPairKind(f *publishedFrame) linkKind {
	return max(f.getKind(), e.config.Link.getKind(f.Capture))
}

func (e *frameEvaluator) evaluateAudioFrame(f *expectedFrame) {
	if f.mark&markJumped != 0 && !f.isSpeech() {
		return // Trimmed silence is not expected.
	}
	isFailingOver := e.observeFailover(f)
	if e.observeDelay(f) || isFailingOver {
		f.track.addMarkFlags(f.counter, markExcludedFromDrift)
	}
	isOnStage, h := isInAnyInterval(e.handoff.stageIntervals, f.Capture), e.handoff.findHandoff(f.Capture)
	if f.publication.Teacher {
		e.evaluateTeacherFrame(f, isOnStage, h != nil)
	} else if f.isSpeech() && f.carried.speakerAudio {
		key := tallyKey{id: metricSpeakerAudio, speakerLink: f.publication.SpeakerLink}
		if e.getPairKind(&f.publishedFrame) == kindNarrow {
			key.id = metricNarrowSpeakerAudio
		}
		e.addFrameVerdict(key, f.Capture, e.evaluateDeadline(f, liveDeadline))
	}
	if f.isSpeech() && f.mark.isPlayed() {
		e.addFrameVerdict(tallyKey{id: metricFullAudio}, f.Capture, failIf(f.mark.getLayer() != 0))
	}
	if isOnStage && f.isSpeech() && !isFailingOver {
		e.evaluateStageFrame(f)
	}
	if h != nil {
		e.evaluateSkip(h, f)
	}
	if f.publication.Teacher && len(e.handoff.pending) > 0 {
		e.evaluateHoles(f, isFailingOver)
	}
}

// evaluateTeacherFrame evaluates T1 and T4.
func (e *frameEvaluator) evaluateTeacherFrame(f *expectedFrame, isOnStage, isInHandoff bool) {
	v := e.evaluateDeadline(f, liveDeadline)
	if v == verdictFailed {
		e.addInterruption(false, f.Capture, wire.AudioFrameDuration)
	}
	e.evaluatePathFrame(f.publication, f.Capture, v)
	e.addFrameVerdict(tallyKey{id: metricTeacherAudio}, f.Capture, v)
	for index := range e.windows {
		if w := &e.windows[index]; w.containsTime(f.Capture) {
			w.frameCounts[v]++
			w.silence.addFrame(f.mark.isPlayed(), f.mark.getDelay(), v)
			w.group.addToSeries(f.Capture, v, f.mark.getDelay())
		}
	}
	if isInAnyInterval(e.bottlenecks, f.Capture) {
		e.addFrameVerdict(tallyKey{id: metricBottleneckAudio}, f.Capture, v)
	}
	if isOnStage || isInHandoff {
		e.addFrameVerdict(tallyKey{id: metricStageTeacherAudio}, f.Capture, v)
	}
	if !isOnStage && !e.isLight() {
		e.addFrameDuration(tallyKey{id: metricDelay}, f.Capture, f.mark.getDelay(), v)
	}
}

// evaluateStageFrame evaluates T5. The teacher counts as a clean speaker.
func (e *frameEvaluator) evaluateStageFrame(f *expectedFrame) {
	kind, delay := e.getPairKind(&f.publishedFrame), f.mark.getDelay()
	makeKey := func(id metricID) tallyKey {
		return tallyKey{id, cmp.Or(f.publication.SpeakerLink, linkClasses[0]), f.publication.User}
	}
	deadline := kind.getStageDeadline()
	v := e.evaluateDeadline(f, deadline)
	if v != verdictPassed && kind != kindClean && f.isRecovering(deadline) {
		v = verdictRecovering
	}
	switch kind {
	case kindClean:
		e.addFrameVerdict(makeKey(metricStageAudio), f.Capture, v)
		e.addFrameDuration(makeKey(metricCleanStageDelay), f.Capture, delay, v)
	case kindLossy:
		e.addFrameVerdict(makeKey(metricStageAudio), f.Capture, v)
		e.addFrameVerdict(makeKey(metricPlainStageAudio), f.Capture, failIf(delay > deadline))
		e.addFrameDuration(makeKey(metricStageDelay), f.Capture, delay, verdictPassed)
	default:
		e.addFrameVerdict(makeKey(metricNarrowStageAudio), f.Capture, v)
		e.addFrameDuration(makeKey(metricNarrowStageDelay), f.Capture, delay, verdictPassed)
	}
}

// isRecovering reports whether the voice advanced fast enough from the last frame that began before the deadline
// of f, which is late.
func (f *expectedFrame) isRecovering(deadline time.Duration) bool {
	if !f.mark.isPlayed() || f.mark&markDelayMask == markDelayMask || f.track.audio.pauseDelay > recoveryTolerance {
		return false
	}
	for distance := uint32(1); distance <= f.counter-f.track.firstCounter; distance++ {
		age := time.Duration(distance) * wire.AudioFrameDuration
		// began counts from the capture of f.
		if began := f.track.getMark(f.counter-distance).getDelay() - age; began < deadline {
			return f.mark.getDelay()-began <= time.Duration(distance)*recoveryStep+recoveryTolerance
		}
	}
	return false
}

// observeDelay attributes a change in the delay of the voice of f, and reports whether that voice trails after
// an excused stall.
func (e *frameEvaluator) observeDelay(f *expectedFrame) (isTrailing bool) {
	s, delay := &f.track.audio, f.mark.getDelay()
	if s.delay != 0 && delay > s.delay {
		if due := e.config.Link.computeDueTime(f.publishedFrame); due.hasMetBlackout {
			s.missedDue = dueTime{max(s.missedDue.time, due.time), true}
		}
	}
	if !f.mark.isPlayed() {
		return false
	}
	rise := delay - cmp.Or(s.delay, delay)
	if rise < 0 || !f.isSpeech() && !s.missedDue.hasMetBlackout {
		s.pauseDelay = max(s.pauseDelay+rise, 0)
	}
	if s.pauseDelay > 0 {
		s.pauseDelay = min(s.pauseDelay, max(delay-e.getPairKind(&f.publishedFrame).getStageDeadline(), 0))
	}
	if rise > recoveryTolerance && s.missedDue.isExcusedFrom(f.Capture.Add(s.delay)) {
		if f.Capture >= s.trailsUntil {
			s.baseDelay = s.delay
		}
		// A voice that does not recover has a standing delay, which is drift.
		frameCount := int((delay-s.baseDelay)/(wire.AudioFrameDuration-recoveryStep)) + 1
		s.trailsUntil = f.Capture.Add(time.Duration(frameCount) * wire.AudioFrameDuration)
	}
	if delay <= s.baseDelay+recoveryTolerance {
		s.trailsUntil = 0
	}
	s.delay, s.missedDue = delay, dueTime{}
	return f.Capture < s.trailsUntil
}

// observeFailover reports whether the client's core has failed, and the voice of f has not yet caught up.
func (e *frameEvaluator) observeFailover(f *expectedFrame) bool {
	s := &f.track.audio
	for index := range e.windows[1:] {
		w := &e.windows[1+index]
		if !w.hasLostCore || s.caughtUpAt > w.start || f.Capture >= w.start.Add(maxFailoverDuration) {
			continue
		}
		deadline := e.getPairKind(&f.publishedFrame).getStageDeadline()
		if f.Capture >= w.start.Add(deadline) && f.mark.getDelay() <= deadline {
			s.caughtUpAt = f.Capture
		} else if f.Capture.Add(deadline) >= w.start {
			return true
		}
	}
	return false
}
