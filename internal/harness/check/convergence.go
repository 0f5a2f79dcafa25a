package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// convergenceTarget holds the rows that evaluate each client's state at the end of a scenario. They mean something
// only if the faults have ended some seconds earlier.
const convergenceTarget = "convergence"

const (
	// finalDuration is the end of a scenario in which every client must be up to date.
	finalDuration = 4 * time.Second
	// convergedDelay is the Goal of T4 for a viewer whom a failover has left on a relay in another region. Its frames take half
	// of maxRegionRoundTrip longer, and their repair a whole one. T4's Must is only one second.
	convergedDelay     = 500*time.Millisecond + maxRegionRoundTrip*3/2
	maxRegionRoundTrip = 100 * time.Millisecond
	// lossMemory is the time for which a client may keep the delay of a lossy link after its last loss.
	lossMemory = time.Minute
)

// finalTrack is what a client did with one publication in the finalDuration.
type finalTrack struct {
	publication *publication
	// expected spans the frames that the links carried. minDelay is neverDuration if none of them was played.
	expected interval
	minDelay time.Duration
}

// convergenceRecord is one client's state for the rows of convergenceTarget.
type convergenceRecord struct {
	tracks []finalTrack
	// oldestUnanswered is the time of the oldest request without a final answer at Leave, or 0.
	oldestUnanswered timeline.Instant
	phaseChangedAt   timeline.Instant
}

// observeFinalFrame is called for each expected frame, in order of capture.
func (r *Recorder) observeFinalFrame(p *publication, capture timeline.Instant, m mark, carried carriage) {
	isCarried := carried.speakerAudio
	if p.Video {
		isCarried = p.Teacher && carried.teacherLayer >= 0 || !p.Teacher && carried.studentVideo
	}
	if !isCarried || r.config.ScenarioEnd == 0 || capture < r.config.ScenarioEnd.Add(-finalDuration) {
		return
	}
	record := &r.convergence
	index := slices.IndexFunc(record.tracks, func(t finalTrack) bool { return t.publication == p })
	if index < 0 {
		index = len(record.tracks)
		record.tracks = append(record.tracks, finalTrack{publication: p, expected: interval{start: capture}, minDelay: neverDuration})
	}
	t := &record.tracks[index]
	t.expected.end, t.minDelay = capture, min(t.minDelay, m.getDelay())
}

// observeUnansweredRequests is called at Leave. The answer to a hand also answers the earlier ones.
func (r *Recorder) observeUnansweredRequests() {
	isHandAnswered := false
	for _, request := range slices.Backward(r.requests) {
		isHand, isAnswered := isHandRequest(request.kind), request.answered != timeline.Never
		isHandAnswered = isHandAnswered || isHand && isAnswered
		if !isAnswered && (!isHand || !isHandAnswered) {
			r.convergence.oldestUnanswered = request.time
		}
	}
}

// evaluateConvergence evaluates a client that stayed until the end of the scenario, and joined before its finalDuration.
func (r *Recorder) evaluateConvergence() {
	finalStart := r.end.Add(-finalDuration)
	if r.end != r.config.ScenarioEnd || r.config.Start.Add(r.config.Link.getJoinAllowance()) > finalStart || r.events.ended {
		return
	}
	evaluate := func(id metricID, hasFailed bool, sample Sample) {
		r.windows[0].group.Measures[id].addVerdict(failIf(hasFailed), sample)
	}
	sample := r.makeSample(r.end, 0)
	evaluate(metricUnconvergedEvents, r.lacksEventAcknowledgedBy(finalStart), Sample{User: r.config.User, Event: r.events.index + 1})
	evaluate(metricUnconvergedBoard, !r.events.missingPages.IsEmpty(), sample)
	oldest := r.convergence.oldestUnanswered
	evaluate(metricUnconvergedRequests, oldest != 0 && oldest < finalStart, r.makeSample(oldest, 0))
	evaluate(metricUnconvergedStage, !r.hasPhaseOfSlot(finalStart), sample)
	for _, t := range r.convergence.tracks {
		if t.expected.end.Sub(t.expected.start) < finalDuration-liveDeadline-maxFreeze {
			continue
		}
		id, speakerLink := metricUnconvergedVoices, ""
		if t.publication.Video {
			// As in T2's rows, a student's video has the limit of the worse of its two links.
			id, speakerLink = metricUnconvergedVideo, t.publication.SpeakerLink
		}
		r.getSpeakerMeasure(&r.windows[0], id, speakerLink).addVerdict(
			failIf(t.minDelay > liveDeadline), Sample{User: r.config.User, Time: t.expected.start, Event: t.publication.Grant})
		if t.publication.Teacher && !t.publication.Video && r.hasLongCleanLink() {
			evaluate(metricUnconvergedDelay, t.minDelay > r.getConvergedDelay(), r.makeSample(t.expected.start, t.minDelay))
		}
	}
}

func (r *Recorder) lacksEventAcknowledgedBy(due timeline.Instant) bool {
	record := r.config.Class
	record.mutex.RLock()
	defer record.mutex.RUnlock()
	lacking := record.data.Events[min(int(r.events.index)+1, len(record.data.Events)):]
	return slices.ContainsFunc(
		lacking,
		func(e eventRecord) bool { return len(e.Acknowledgements) > 0 && e.Acknowledgements[0].Time <= due },
	)
}

// hasPhaseOfSlot reports whether the phase fits the slot in the applied events, unless either has changed since finalStart.
// A teacher must publish.
func (r *Recorder) hasPhaseOfSlot(finalStart timeline.Instant) bool {
	switch h := &r.handoff; {
	case r.config.Teacher:
		return h.phase == participant.PhaseOnStage && r.HasPublished()
	case max(h.start, r.convergence.phaseChangedAt) > finalStart:
		return true
	case h.holdsSlot:
		return h.phase == participant.PhaseInvited || h.phase == participant.PhaseOnStage
	default:
		return h.phase == participant.PhaseAudience || h.phase == participant.PhaseReturning && r.end.Sub(h.start) < handoffTimeout
	}
}

// hasLongCleanLink reports whether the client's link has been clean for lossMemory, or since its join.
func (r *Recorder) hasLongCleanLink() bool {
	return r.config.DescribePath(max(r.ticketTime, r.end.Add(-lossMemory)), r.end).IsOwnLinkClean
}

func (r *Recorder) getConvergedDelay() time.Duration {
	if r.handoff.granted && r.end.Sub(r.handoff.start) > settleDeadline+finalDuration {
		return stageDeadline
	}
	return convergedDelay
}

// HasPublished reports whether the session has sent a frame.
func (r *Recorder) HasPublished() bool { return len(r.publications) > 0 }
