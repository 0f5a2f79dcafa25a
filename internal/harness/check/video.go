package check

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// videoState follows one video track from one frame displayed on time to the next.
type videoState struct {
	speakerLink string
	// lastCapture is the capture time of the last frame evaluated, or 0.
	lastCapture timeline.Instant
	// shownLayer, shownDelay and shownCapture describe the last frame displayed on time, if hasShown.
	// Before it, shownCapture is the first expected frame's.
	hasShown     bool
	shownLayer   int
	shownDelay   time.Duration
	shownCapture timeline.Instant
	// pendingDuration is the capture time since shownCapture in which the link carried the track, and
	// excusedDuration the excused part of it.
	pendingDuration, excusedDuration time.Duration
}

func (e *frameEvaluator) evaluateVideoFrame(f *expectedFrame) {
	p, t, m := f.publication, f.track, f.mark
	s, at := &t.video, f.Capture
	if s.lastCapture == 0 {
		s.speakerLink, s.lastCapture, s.shownCapture = p.SpeakerLink, at, at
	}
	step := at.Sub(s.lastCapture)
	s.lastCapture = at
	isShown := m.getDelay() <= liveDeadline
	if isShown {
		s.shownLayer = m.getLayer()
	}
	if p.Teacher && (len(e.config.Link.CapLifts) > 0 || e.recovery.start != 0) {
		e.observeRecovery(s, at, m)
	}
	if p.Teacher && f.carried.teacherLayer >= 0 || !p.Teacher && f.carried.studentVideo {
		e.evaluateCarriedFrame(f, step)
	}
	if isShown {
		// A growing delay lengthens the time for which the previous frame stayed on the screen.
		duration := s.pendingDuration
		if s.hasShown && duration > 0 {
			duration += m.getDelay() - s.shownDelay
		}
		e.endFreeze(t, duration)
		s.hasShown, s.shownDelay, s.shownCapture = true, m.getDelay(), at
	}
}

// evaluateCarriedFrame evaluates a frame that follows the previous one by step, on a link that carries its track.
func (e *frameEvaluator) evaluateCarriedFrame(f *expectedFrame, step time.Duration) {
	s := &f.track.video
	freezeKey, framesKey := s.getKeys()
	e.updateTallies(freezeKey, f.Capture, func(t *tally) {
		t.measure.Total += uint64(step.Microseconds())
		t.frameCount += uint64(step.Microseconds())
	})
	s.pendingDuration += step
	v := e.evaluateDeadline(f, liveDeadline)
	if v == verdictExcused {
		s.excusedDuration += step
	}
	if f.Flags&(flagLayer<<s.shownLayer) != 0 {
		e.addFrameVerdict(framesKey, f.Capture, v)
	}
	if f.publication.Teacher {
		e.evaluateLayer(s, f.Capture, f.carried.teacherLayer, v)
	}
}

func (s *videoState) getKeys() (freeze, frames tallyKey) {
	if s.speakerLink == "" {
		return tallyKey{id: metricTeacherFreeze}, tallyKey{id: metricTeacherFrames}
	}
	return tallyKey{id: metricStudentFreeze, speakerLink: s.speakerLink}, tallyKey{id: metricStudentFrames, speakerLink: s.speakerLink}
}

// evaluateLayer evaluates the layer on the screen at one tick. A frozen screen has none.
func (e *frameEvaluator) evaluateLayer(s *videoState, at timeline.Instant, bestLayer int, frameVerdict verdict) {
	if e.config.Link.isPhone() {
		bestLayer--
	}
	isLive := frameVerdict == verdictPassed || s.hasShown && at.Sub(s.shownCapture) <= maxFreeze
	v := failIf(s.shownLayer < bestLayer)
	if !isLive {
		v = frameVerdict
	}
	e.addFrameVerdict(tallyKey{id: metricLayer}, at, v)
}

// layerRecovery is the wait for layer after a cap has lifted at start, which is 0 without one.
type layerRecovery struct {
	start timeline.Instant
	layer int
}

// observeRecovery measures from a lift until the screen shows the best layer that the new cap fits. A lift
// gives no sample if that layer was already shown, or if it stops fitting first.
func (e *frameEvaluator) observeRecovery(s *videoState, at timeline.Instant, m mark) {
	l, r := &e.config.Link, &e.recovery
	getBestLayer := func() int {
		layer := e.computeCarriage(at, 0).teacherLayer
		if l.isPhone() && layer > 0 {
			layer--
		}
		return layer
	}
	for ; len(l.CapLifts) > 0 && l.CapLifts[0] <= at; l.CapLifts = l.CapLifts[1:] {
		isLive := s.hasShown && at.Sub(s.shownCapture) <= maxFreeze
		if layer := getBestLayer(); r.start == 0 && layer >= 0 && (!isLive || layer > s.shownLayer) {
			*r = layerRecovery{l.CapLifts[0], layer}
		}
	}
	switch {
	case r.start == 0:
	case m.getDelay() <= liveDeadline && m.getLayer() >= r.layer:
		e.addDuration(metricLayerRecovery, r.start, at.Sub(r.start)+m.getDelay(), verdictPassed)
		r.start = 0
	case getBestLayer() < r.layer:
		e.abandonRecovery(at)
	}
}

// abandonRecovery fails a recovery that has had its time by the capture time at.
func (r *Recorder) abandonRecovery(at timeline.Instant) {
	const recoveryDeadline = 5 * time.Second
	if start := r.recovery.start; start != 0 && at.Sub(start) > recoveryDeadline {
		r.addDuration(metricLayerRecovery, start, neverDuration, verdictFailed)
	}
	r.recovery.start = 0
}

// endFreeze evaluates the duration for which t's last frame stayed on the screen.
func (r *Recorder) endFreeze(t *track, duration time.Duration) {
	s := &t.video
	if duration > maxFreeze {
		failed, excused := duration-s.excusedDuration, s.excusedDuration
		if failed <= maxFreeze {
			failed, excused = 0, duration
		}
		if failed > 0 && s.speakerLink == "" {
			r.addInterruption(true, s.shownCapture, failed)
		}
		key, _ := s.getKeys()
		// The whole duration decides whether it is a freeze. Each window counts the part that lies in it, as its total does.
		end := max(s.lastCapture, s.shownCapture+1)
		for index := range r.windows {
			w := &r.windows[index]
			if s.shownCapture >= w.end || end <= w.start {
				continue
			}
			share := float64(min(end, w.end)-max(s.shownCapture, w.start)) / float64(end-s.shownCapture)
			frozen := Measure{Excused: uint64(share * float64(excused.Microseconds()))}
			if failed > 0 {
				frozen.Failed, frozen.Worst = uint64(share*float64(failed.Microseconds())), r.makeSample(s.shownCapture, failed)
			}
			if s.speakerLink == "" {
				r.addGrayFreeze(w, s.shownCapture, failed)
			}
			counts := r.getTally(w, key)
			counts.measure.mergeMeasure(&frozen)
			counts.missCount += frozen.Failed
		}
	}
	s.pendingDuration, s.excusedDuration = 0, 0
}
