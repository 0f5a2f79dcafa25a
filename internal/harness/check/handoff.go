package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// handoffTimeout ends a handoff that has not settled.
	handoffTimeout = 2 * settleDeadline
	// settledFrameCount consecutive frames show that playout has settled. In the audience their delays
	// stay within settledDelayRange, which is a rate within 5% of 1.
	settledFrameCount = 25
	settledDelayRange = 25 * time.Millisecond
	// rateFrameCount is the length of the runs over which the play rate is observed.
	rateFrameCount = 50
)

// handoffState follows the client's own slot, by the events that it applies.
type handoffState struct {
	holdsSlot, granted bool
	phase              participant.Phase
	// position is the capture time of the last teacher's frame played.
	position timeline.Instant

	// active is set during a handoff, which lasts from start until it has settled and minEnd has passed.
	active, up, settled bool
	start, minEnd, end  timeline.Instant
	settleRun, rateRun  frameRun

	// The capture times of the frames that belong to a handoff, and of those due at the stage deadline.
	handoffIntervals, stageIntervals []interval
}

// frameRun is a sequence of played frames.
type frameRun struct {
	count int
	start timeline.Instant
	delay time.Duration
}

func (f *frameRun) addFrame(frame *playedFrame) {
	if f.count == 0 {
		f.start, f.delay = frame.time, frame.getDelay()
	}
	f.count++
}

// HandlePhase implements participant.Output.
func (r *Recorder) HandlePhase(_ timeline.Instant, phase participant.Phase) { r.handoff.phase = phase }

// observeOwnSlot starts a handoff when the client's slot appears in or disappears from the stage.
func (r *Recorder) observeOwnSlot(now timeline.Instant) {
	h, stage := &r.handoff, &r.events.stage
	slot, holdsSlot := stage.FindUser(r.config.User)
	granted := holdsSlot && stage[slot].Grant != 0
	if holdsSlot != h.holdsSlot {
		r.endHandoff(now)
		if !r.events.ended {
			h.active, h.up, h.settled = true, holdsSlot, false
			h.start, h.minEnd, h.settleRun, h.rateRun = now, now.Add(settleDeadline), frameRun{}, frameRun{}
			h.handoffIntervals = append(h.handoffIntervals, interval{h.getNextCapture(now), timeline.Never})
		}
	}
	switch {
	case granted && !h.granted:
		h.minEnd = max(h.minEnd, now.Add(heardDeadline))
		h.stageIntervals = append(h.stageIntervals, interval{now, timeline.Never})
		r.reportOwnGrant(now, &stage[slot])
	case !granted && h.granted:
		h.stageIntervals[len(h.stageIntervals)-1].end = now.Add(-stageDeadline)
	}
	h.holdsSlot, h.granted = holdsSlot, granted
}

// getNextCapture returns the capture time before which the teacher's frames are played or overdue.
func (h *handoffState) getNextCapture(now timeline.Instant) timeline.Instant {
	return max(h.position+1, now.Add(-liveDeadline))
}

func (r *Recorder) reportOwnGrant(now timeline.Instant, slot *class.SlotState) {
	if r.hasClockOffset {
		now = timeline.Instant(slot.Since - r.clockOffset)
	}
	excused := r.config.Link.lacksChancesEitherWay(now, heardDeadline)
	r.config.Class.updateData(func(data *classData) {
		if isValidIndex(slot.Grant) {
			data.getEvent(slot.Grant).Excused = excused
		}
	})
}

func (r *Recorder) expireHandoff(now timeline.Instant) {
	switch h := &r.handoff; {
	case !h.active:
	case h.settled && now >= h.minEnd:
		r.endHandoff(h.minEnd)
	case now.Sub(h.start) >= handoffTimeout && now >= h.minEnd:
		r.endHandoff(max(h.start.Add(handoffTimeout), h.minEnd))
	}
}

// endHandoff gives no settling sample if the next handoff or Leave interrupts one that could still settle
// by the deadline.
func (r *Recorder) endHandoff(now timeline.Instant) {
	h := &r.handoff
	if !h.active {
		return
	}
	h.active, h.end = false, now
	h.handoffIntervals[len(h.handoffIntervals)-1].end = h.getNextCapture(now)
	if !h.settled && now.Sub(h.start) > settleDeadline+settledFrameCount*wire.AudioFrameDuration {
		r.judgeSettling(neverDuration)
	}
}

func (r *Recorder) judgeSettling(d time.Duration) {
	id, v := metricSettleDown, verdictPassed
	if r.handoff.up {
		id = metricSettleUp
	}
	if d > settleDeadline {
		v = excuseIf(r.config.Link.lacksChancesEitherWay(r.handoff.start, settleDeadline))
	}
	r.addDuration(id, r.handoff.start, d, v)
}

// observeHandoffFrame judges the step from t.last to current, both frames of the teacher's audio.
func (r *Recorder) observeHandoffFrame(t *track, current *playedFrame, concealedCount uint32) {
	h := &r.handoff
	hole := current.time.Sub(t.last.getEndTime())
	// A gap that starts in a handoff counts even if the handoff ends first.
	if t.hasPlayed && (h.active || t.last.getEndTime() < h.end) {
		v := r.judgeGap(&t.last, current, hole)
		r.updateMeasures(metricGaps, current.time, "", func(m *Measure) { m.addVerdict(v, r.makeSample(current.time, hole)) })
	}
	if !t.hasPlayed {
		h.rateRun = frameRun{} // The teacher's new session follows a time without frames.
	} else if h.active {
		if concealedCount > 0 || hole > maxGap {
			h.rateRun = frameRun{}
		}
		r.observeRate(current)
		r.observeSettling(current)
	}
	h.position = current.capture
	r.expireHandoff(current.time)
}

// clampDeadline returns the deadline of a frame for a client that plays at delay.
func clampDeadline(delay time.Duration) time.Duration {
	return min(max(delay, stageDeadline), liveDeadline)
}

func (r *Recorder) judgeGap(last, current *playedFrame, hole time.Duration) verdict {
	if hole <= maxGap {
		return verdictPassed
	}
	deadline := clampDeadline(last.getDelay())
	isExcused := func(capture timeline.Instant) bool {
		return lacksChances(r.config.Link.Downlink, getAvailableTime(capture, false), capture.Add(deadline))
	}
	if isExcused(current.capture) {
		return verdictExcused
	}
	for capture := last.capture.Add(wire.AudioFrameDuration); capture < current.capture; capture = capture.Add(wire.AudioFrameDuration) {
		if isExcused(capture) {
			hole -= last.duration
		}
	}
	return excuseIf(hole <= maxGap)
}

// observeRate compares the audio played in a run with the time that it took. The run's ends may be
// displaced by maxGap, which is what the gap check tolerates.
func (r *Recorder) observeRate(current *playedFrame) {
	run := &r.handoff.rateRun
	if run.count == rateFrameCount {
		const (
			content  = rateFrameCount * wire.AudioFrameDuration
			shortest = time.Duration(float64(content)/maxRate) - maxGap
			longest  = time.Duration(float64(content)/minRate) + maxGap
		)
		elapsed := current.time.Sub(run.start)
		r.addVerdict(metricObservedRate, current.time, failIf(elapsed < shortest || elapsed > longest))
		*run = frameRun{}
	}
	run.addFrame(current)
}

func (r *Recorder) observeSettling(current *playedFrame) {
	h, delay := &r.handoff, current.getDelay()
	if h.settled {
		return
	}
	// The stage deadline does not apply below minStageBitrate. Such a speaker has also settled at any steady
	// delay within the live deadline, like a viewer.
	isAtStageDelay, isInFinalPhase := h.up && delay <= stageDeadline, !h.up && h.phase == participant.PhaseAudience
	if h.up && h.phase == participant.PhaseOnStage && !r.config.Link.hasStageCapacity(current.capture) {
		isInFinalPhase = true
	}
	if !isAtStageDelay && (!isInFinalPhase || delay > liveDeadline) {
		h.settleRun = frameRun{}
		return
	}
	if !isAtStageDelay && (delay-h.settleRun.delay).Abs() > settledDelayRange {
		h.settleRun = frameRun{}
	}
	if h.settleRun.addFrame(current); h.settleRun.count == settledFrameCount {
		h.settled, h.minEnd = true, max(h.minEnd, current.time)
		r.judgeSettling(h.settleRun.start.Sub(h.start))
	}
}

func (h *handoffState) dropIntervalsBefore(at timeline.Instant) {
	isPast := func(i interval) bool { return i.end <= at }
	h.handoffIntervals = slices.DeleteFunc(h.handoffIntervals, isPast)
	h.stageIntervals = slices.DeleteFunc(h.stageIntervals, isPast)
}
