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
	// handoffTimeout, plus the allowance for its stalls, ends a handoff that has not settled.
	handoffTimeout = 2 * settleDeadline
	// stallAllowance is the time to settle for each unit of an excused stall.
	stallAllowance = 6
	// settledFrameCount consecutive frames show that playout has settled. In the audience their delays
	// stay within settledDelayRange, which is a rate within 5% of 1.
	settledFrameCount = 25
	settledDelayRange = 25 * time.Millisecond
	// rateFrameCount is the length of the runs over which the play rate is observed. Up to maxStallCount holes in
	// a run are stalls, and further ones lower its rate.
	rateFrameCount = 50
	maxStallCount  = rateFrameCount / 10
)

// handoffState follows the client's own slot, by the events that it applies.
type handoffState struct {
	holdsSlot, granted bool
	phase              participant.Phase
	// position is the capture time of the last teacher's frame played.
	position timeline.Instant

	// active is the handoff in progress, or nil. It lasts from start until it has settled and minEnd has passed.
	active             *handoff
	start, minEnd      timeline.Instant
	settleRun, rateRun frameRun

	// pending lists the handoffs whose frames have not all been evaluated.
	pending []*handoff
	// stageIntervals holds the capture times of the frames that are due at the stage deadline.
	stageIntervals []interval
}

// frameRun is a sequence of played frames.
type frameRun struct {
	count int
	start timeline.Instant
	delay time.Duration
	// longestHoles holds the longest holes between the frames, in ascending order.
	longestHoles [maxStallCount]time.Duration
}

func (f *frameRun) addHole(duration time.Duration) {
	if f.count > 0 && duration > f.longestHoles[0] {
		f.longestHoles[0] = duration
		slices.Sort(f.longestHoles[:])
	}
}

// getStallDuration returns the time in which the run had no output, up to two holes of maxGap.
func (f *frameRun) getStallDuration() (total time.Duration) {
	for _, duration := range f.longestHoles {
		total += duration
	}
	return min(total, 2*maxGap)
}

func (f *frameRun) addFrame(frame *playedFrame) {
	if f.count == 0 {
		f.start, f.delay = frame.time, frame.getDelay()
	}
	f.count++
}

// HandlePhase implements participant.Output.
func (r *Recorder) HandlePhase(local timeline.Instant, phase participant.Phase) {
	r.handoff.phase = phase
	r.convergence.phaseChangedAt, _ = r.convertTime(local)
}

// observeOwnSlot starts a handoff when the client's slot appears in or disappears from the stage.
func (r *Recorder) observeOwnSlot(now timeline.Instant) {
	h, stage := &r.handoff, &r.events.stage
	slot, holdsSlot := stage.FindUser(r.config.User)
	granted := holdsSlot && stage[slot].Grant != 0
	if holdsSlot != h.holdsSlot {
		r.endHandoff(now)
		if !r.events.ended {
			h.active = &handoff{
				isUp: holdsSlot, settleDuration: neverDuration,
				times: interval{now, timeline.Never}, captures: interval{h.getNextCapture(now), timeline.Never},
			}
			h.start, h.minEnd, h.settleRun, h.rateRun = now, now.Add(settleDeadline), frameRun{}, frameRun{}
			h.pending = append(h.pending, h.active)
		}
	}
	switch {
	case granted && !h.granted:
		h.minEnd = max(h.minEnd, now.Add(heardDeadline))
		h.stageIntervals = append(h.stageIntervals, interval{now, timeline.Never})
		r.reportOwnGrant(now, &stage[slot])
	case !granted && h.granted:
		h.stageIntervals[len(h.stageIntervals)-1].end = now.Add(-r.config.Link.getKind(now).getStageDeadline())
	}
	h.holdsSlot, h.granted = holdsSlot, granted
}

// getNextCapture returns the capture time before which the teacher's frames are played or overdue.
func (h *handoffState) getNextCapture(now timeline.Instant) timeline.Instant {
	return max(h.position+1, now.Add(-liveDeadline))
}

// findHandoff returns the handoff to which the frames of the time capture belong, or nil.
func (h *handoffState) findHandoff(capture timeline.Instant) *handoff {
	for _, pending := range h.pending {
		if pending.captures.containsTime(capture) {
			return pending
		}
	}
	return nil
}

// reportOwnGrant records the due time of the first frame, whose capture starts when the grant has crossed the downlink.
func (r *Recorder) reportOwnGrant(now timeline.Instant, slot *class.SlotState) {
	if r.hasClockOffset {
		now = timeline.Instant(slot.Since - r.clockOffset)
	}
	l := &r.config.Link
	isExcused := l.sendFrame(dueTime{time: now}.crossLink(l.Downlink)).isExcusedFrom(now.Add(heardDeadline))
	r.config.Class.updateData(func(data *classData) {
		if isValidIndex(slot.Grant) {
			record := data.getEvent(slot.Grant)
			record.Excused, record.SpeakerKind = isExcused, l.getKind(now)
		}
	})
}

func (r *Recorder) expireHandoff(now timeline.Instant) {
	h := &r.handoff
	if h.active == nil {
		return
	}
	end := h.minEnd
	if !h.active.hasSettled() {
		end = max(end, h.start.Add(min(handoffTimeout+stallAllowance*h.active.holeDuration, neverDuration)))
	}
	if now >= end {
		r.endHandoff(end)
	}
}

func (r *Recorder) endHandoff(now timeline.Instant) {
	if h := &r.handoff; h.active != nil {
		h.active.times.end, h.active.captures.end = now, h.getNextCapture(now)
		h.active = nil
	}
}

// observeHandoffFrame observes the step from t.last to current, both frames of the teacher's audio.
func (r *Recorder) observeHandoffFrame(t *track, current *playedFrame, concealedCount uint32) {
	h := &r.handoff
	silence := interval{t.last.getEndTime(), current.time}
	if t.hasPlayed && silence.getDuration() > recoveryTolerance {
		h.addHole(hole{silence, current.capture})
	}
	if !t.hasPlayed {
		h.rateRun = frameRun{} // The teacher's new session follows a time without frames.
	} else if h.active != nil {
		// A process that was suspended hands over its overdue frames at once, and the output still sounds them in turn.
		isResuming := isInAnyInterval(r.pauses, current.time.Add(-time.Millisecond))
		if concealedCount > 0 || silence.getDuration() > maxGap || isResuming {
			h.rateRun = frameRun{}
		} else {
			h.rateRun.addHole(silence.getDuration())
		}
		r.observeRate(current)
		r.observeSettling(current)
	}
	h.position = current.capture
	r.expireHandoff(current.time)
}

// addHole gives added to the first handoff that it touches.
func (h *handoffState) addHole(added hole) {
	for _, pending := range h.pending {
		if added.start < pending.times.end && added.end >= pending.times.start {
			pending.holes = append(pending.holes, added)
			pending.holeDuration += added.getDuration()
			return
		}
	}
}

// observeRate compares the audio played in a run with the time that it took, less its stalls. The first frame may be
// late by maxGap, which is what the gap check tolerates.
func (r *Recorder) observeRate(current *playedFrame) {
	run := &r.handoff.rateRun
	if run.count == rateFrameCount {
		const (
			content  = rateFrameCount * wire.AudioFrameDuration
			shortest = time.Duration(float64(content)/maxRate) - maxGap
			longest  = time.Duration(float64(content) / minRate)
		)
		elapsed := current.time.Sub(run.start)
		v := failIf(elapsed < shortest || elapsed-run.getStallDuration() > longest)
		r.updateMeasures(metricObservedRate, current.time, func(m *Measure) { m.addVerdict(v, r.makeSample(current.time, elapsed)) })
		*run = frameRun{}
	}
	run.addFrame(current)
}

func (r *Recorder) observeSettling(current *playedFrame) {
	h, delay := &r.handoff, current.getDelay()
	if h.active.hasSettled() {
		return
	}
	isInRange := h.phase == participant.PhaseAudience && delay <= liveDeadline
	if h.active.isUp {
		isInRange = delay <= r.config.Link.getKind(current.capture).getStageDeadline()
	}
	if !isInRange {
		h.settleRun = frameRun{}
		return
	}
	if !h.active.isUp && (delay-h.settleRun.delay).Abs() > settledDelayRange {
		h.settleRun = frameRun{}
	}
	h.settleRun.addFrame(current)
	if h.settleRun.count == settledFrameCount {
		h.active.settleDuration, h.minEnd = h.settleRun.start.Sub(h.start), max(h.minEnd, current.time)
	}
}
