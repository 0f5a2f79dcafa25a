package check

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The times after which T19 requires T1 on a path.
const (
	cleanRecoveryTime = 3 * time.Second
	lossyRecoveryTime = 5 * time.Second
)

// PathState describes the paths from the teacher to one client during an interval.
type PathState struct {
	// IsAlive is set if one path lasted for the whole interval, and IsClean if both its access links were clean.
	IsAlive, IsClean bool
	// IsOwnLinkClean is IsClean without the teacher's link.
	IsOwnLinkClean bool
	// LacksOnlyTeacherLink is set if IsAlive would hold without the teacher's link.
	LacksOnlyTeacherLink bool
	// IsDisturbed is set if a fault of a core or a relay started, or an access link changed. The path in use may
	// have broken then, so the time to find another starts again.
	IsDisturbed bool
	// HasFault is set if a fault of any node was in force.
	HasFault bool
}

// pathRecord is one client's state for T19.
type pathRecord struct {
	// frameCounts holds the teacher's audio frames on a steady path, and cleanCounts those on a clean one.
	frameCounts, cleanCounts [verdictExcused + 1]uint64
	firstCleanMiss           timeline.Instant
	// silence is the newest run of missed frames during all of which one path was alive. Its start is 0 without one.
	silence interval
	// longestSilence is the longest such run, and isSilenceTooLong is set if any exceeded its recovery time.
	longestSilence   interval
	isSilenceTooLong bool
}

func getRecoveryTime(state PathState) time.Duration {
	if state.IsClean {
		return cleanRecoveryTime
	}
	return lossyRecoveryTime
}

// findSteadyPath reports whether a path had lasted undisturbed for its recovery time at start, and went on
// until end. No path precedes the teacher's first frame at teacherStart.
func (r *Recorder) findSteadyPath(teacherStart, start, end timeline.Instant) (state PathState, isSteady bool) {
	since := start.Add(-cleanRecoveryTime)
	if state = r.config.DescribePath(since, end); !state.IsClean {
		since = start.Add(-lossyRecoveryTime)
		state = r.config.DescribePath(since, end)
	}
	return state, since >= teacherStart && state.IsAlive && !state.IsDisturbed
}

// lacksPath reports whether no path to the nodes lasted for the deliveryTimeout from start.
func (r *Recorder) lacksPath(start timeline.Instant) bool {
	if r.config.DescribePath == nil {
		return false
	}
	state := r.config.DescribePath(start, start.Add(deliveryTimeout))
	return !state.IsAlive && !state.LacksOnlyTeacherLink
}

// findDeliveryLimit returns the latest time at which a message for the client is sure to arrive before Leave. It needs the
// deliveryTimeout on a steady path, or the recovery time as well on any live one. A client that stays until the end of the
// scenario is owed everything.
func (r *Recorder) findDeliveryLimit() timeline.Instant {
	const step = 100 * time.Millisecond
	limit := r.end.Add(-deliveryTimeout)
	for ; r.config.DescribePath != nil && r.end < r.config.ScenarioEnd && limit > r.config.Start; limit = limit.Add(-step) {
		state, isSteady := r.findSteadyPath(0, limit, limit.Add(deliveryTimeout))
		end := limit.Add(getRecoveryTime(state) + deliveryTimeout)
		if isSteady || end <= r.end && r.config.DescribePath(limit, end).IsAlive {
			break
		}
	}
	return limit
}

// evaluatePathFrame evaluates a frame of the teacher's audio, whose verdict by T1 is v.
func (r *Recorder) evaluatePathFrame(p *publication, capture timeline.Instant, v verdict) {
	if r.config.DescribePath == nil {
		return
	}
	record, teacherStart := &r.path, p.Frames[0].Capture
	if state, isSteady := r.findSteadyPath(teacherStart, capture, capture.Add(liveDeadline)); isSteady {
		r.getTally(&r.windows[0], tallyKey{id: metricPathAudio}).addVerdict(v, r.makeSample(capture, 0))
		record.frameCounts[v]++
		if state.IsClean {
			record.cleanCounts[v]++
		}
		if state.IsClean && v == verdictFailed && record.firstCleanMiss == 0 {
			record.firstCleanMiss = capture
		}
	}
	if v != verdictFailed {
		record.silence.start = 0
		return
	}
	r.extendSilence(teacherStart, capture)
}

// extendSilence adds a missed frame, and drops those at the start of the run that no single path connects with it.
func (r *Recorder) extendSilence(teacherStart, capture timeline.Instant) {
	record := &r.path
	silence := interval{record.silence.start, capture}
	if silence.start < teacherStart {
		silence.start = capture
	}
	for ; silence.start <= capture; silence.start = silence.start.Add(wire.AudioFrameDuration) {
		state := r.config.DescribePath(silence.start, capture.Add(liveDeadline))
		if !state.IsAlive {
			continue
		}
		duration := silence.end.Sub(silence.start)
		record.isSilenceTooLong = record.isSilenceTooLong || duration > getRecoveryTime(state)
		if duration > record.longestSilence.end.Sub(record.longestSilence.start) {
			record.longestSilence = silence
		}
		break
	}
	record.silence = silence
}

// evaluatePaths evaluates a student's whole session.
func (r *Recorder) evaluatePaths() {
	if r.config.DescribePath != nil && r.config.DescribePath(r.config.Start, r.end).HasFault {
		r.config.Class.updateData(func(data *classData) { data.HasFault = true })
	}
	if r.config.DescribePath == nil || r.config.Teacher {
		return
	}
	record, measures := &r.path, &r.windows[0].group.Measures
	silence := r.makeSample(record.longestSilence.start, record.longestSilence.end.Sub(record.longestSilence.start))
	measures[metricPathSilence].addDuration(verdictPassed, silence)
	measures[metricPathOutages].addVerdict(failIf(record.isSilenceTooLong), silence)
	evaluateShare := func(id metricID, counts *[verdictExcused + 1]uint64, at timeline.Instant) {
		const maxFailedPercent = 1
		if passed, failed := counts[verdictPassed], counts[verdictFailed]; passed+failed > 0 {
			sample := r.makeSample(at, time.Duration(failed)*wire.AudioFrameDuration)
			measures[id].addVerdict(failIf(100*failed > maxFailedPercent*(passed+failed)), sample)
		}
	}
	evaluateShare(metricPathViewers, &record.frameCounts, 0)
	evaluateShare(metricUnconvergedAudio, &record.cleanCounts, record.firstCleanMiss)
}
