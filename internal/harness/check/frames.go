package check

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// frameJudge compares a recorder's marks with the publishers' records during one call of judgeFrames.
type frameJudge struct {
	*Recorder
	data *classData
	// recent lists the other clients' publications that can bear on the frames or on the link's load.
	recent []*publication
	// capacities caches getCarriage by the second of capture time.
	capacities map[timeline.Instant]carriage
}

// carriage is what a client's link carries.
type carriage struct {
	speakerAudio, studentVideo bool
	// teacherLayer is the best layer that the link carries and the screen uses, or -1.
	teacherLayer int
}

// judgeFrames judges every expected frame captured from r.judgedUntil until end.
func (r *Recorder) judgeFrames(end timeline.Instant) {
	start := max(r.judgedUntil, min(r.audioStart, r.videoStart))
	for _, t := range r.tracks {
		t.judged = end <= start
	}
	if end <= start {
		return
	}
	record := r.config.Class
	record.mutex.RLock()
	defer record.mutex.RUnlock()
	j := frameJudge{Recorder: r, data: &record.data, capacities: map[timeline.Instant]carriage{}}
	for _, p := range j.data.Publications {
		if p.Origin.Author != r.config.Author && p.overlapsInterval(start.Add(-capacityDuration-time.Second), end) {
			j.recent = append(j.recent, p)
		}
	}
	for _, p := range j.recent {
		if p.overlapsInterval(start, end) {
			j.judgePublication(p, start, end)
		}
	}
	r.judgedUntil = end
	r.handoff.dropIntervalsBefore(end)
}

func (j *frameJudge) judgePublication(p *publication, start, end timeline.Instant) {
	t := j.getTrack(p.Origin, p.Video)
	t.judged = true
	expected := interval{max(start, j.audioStart), end}
	if p.Video {
		expected.start = max(start, j.videoStart)
	}
	if !p.Teacher {
		expected = j.limitToGrant(expected, p, t)
	}
	var carried carriage
	var carriedUntil timeline.Instant
	for index, last := p.findFrame(expected.start), p.findFrame(expected.end); index < last; index++ {
		frame, m := p.Frames[index], t.getMark(p.FirstCounter+uint32(index))
		if frame.Flags == 0 {
			continue
		}
		if isInAnyInterval(j.pauses, frame.Capture.Add(liveDeadline)) {
			if t.video.lastCapture != 0 {
				t.video.lastCapture = frame.Capture // The pause is no part of a freeze.
			}
			continue
		}
		if frame.Capture >= carriedUntil {
			second := frame.Capture - frame.Capture%timeline.Instant(time.Second.Microseconds())
			carried, carriedUntil = j.getCarriage(second), second.Add(time.Second)
		}
		if len(j.windows) > 1 && (!p.Video || carried.teacherLayer >= 0) {
			j.observeResumption(p, frame, m)
		}
		frameCarriage := carried
		if frame.Flags&flagNotCarried != 0 {
			frameCarriage.speakerAudio, frameCarriage.studentVideo = false, false
		}
		j.observeFinalFrame(p, frame.Capture, m, frameCarriage)
		if p.Video {
			j.judgeVideoFrame(p, t, frame, m, frameCarriage)
		} else {
			j.judgeAudioFrame(p, t, frame, m, frameCarriage)
		}
	}
	t.dropMarksBefore(p.FirstCounter + uint32(p.findFrame(end)))
}

// limitToGrant removes the capture times at which p's publisher was not a speaker. It converts the stamps
// with the publisher's own clock error where a frame has revealed it.
func (j *frameJudge) limitToGrant(expected interval, p *publication, t *track) interval {
	start, release, found := j.data.findRelease(p.User, p.Grant)
	if !found || !j.hasClockOffset {
		return expected
	}
	offset := j.clockOffset
	if t.hasOutput {
		offset = t.clockOffset
	}
	expected.start = max(expected.start, timeline.Instant(start-offset))
	if release != nil {
		// No client may play a frame after the stamp at which it applies the release, even if the final one is later.
		// A stamp before the request itself would cut words, so those are expected.
		end := timeline.Instant(release.Event.Stamp - offset)
		if len(release.Acknowledgements) > 0 {
			end = min(max(end, release.Acknowledgements[0].Submitted), timeline.Instant(release.getStamp()-offset))
		}
		expected.end = min(expected.end, end)
	}
	return expected
}

func (j *frameJudge) getCarriage(at timeline.Instant) carriage {
	if _, found := j.capacities[at]; !found {
		j.capacities[at] = j.computeCarriage(at, capacityDuration)
	}
	return j.capacities[at]
}

// computeCarriage samples the link and the load once a second over the duration before at.
func (j *frameJudge) computeCarriage(at timeline.Instant, duration time.Duration) carriage {
	media := &j.data.Media
	afterAudio, afterStudents := math.Inf(1), math.Inf(1)
	for age := time.Duration(0); age <= duration; age += time.Second {
		sampled := at.Add(-age)
		remaining, studentBitrate := getMediaBitrate(j.config.Link.Downlink, sampled), 0.0
		for _, p := range j.recent {
			switch {
			case !p.overlapsInterval(sampled, sampled.Add(time.Second)):
			case !p.Video:
				remaining -= float64(media.Audio.Bitrate)
			case !p.Teacher && len(media.StudentVideo.Layers) > 0:
				studentBitrate += float64(media.StudentVideo.Layers[0].Bitrate)
			}
		}
		afterAudio, afterStudents = min(afterAudio, remaining), min(afterStudents, remaining-studentBitrate)
	}
	carried, teacherBitrate := carriage{speakerAudio: afterAudio >= 0, teacherLayer: -1}, 0.0
	for index, layer := range media.TeacherVideo.Layers {
		// The lowest layer precedes student video even where it does not fit.
		if bitrate := float64(layer.Bitrate); index < j.config.Video.LayerCount && (index == 0 || bitrate <= afterAudio) {
			teacherBitrate = bitrate
			if bitrate <= afterAudio {
				carried.teacherLayer = index
			}
		}
	}
	carried.studentVideo = j.config.Video.Students && afterStudents >= teacherBitrate
	return carried
}

// judgeDeadline judges a frame that had to be played within deadline.
func (j *frameJudge) judgeDeadline(p *publication, frame publishedFrame, m mark, deadline time.Duration) verdict {
	if m.getDelay() <= deadline {
		return verdictPassed
	}
	return excuseIf(j.config.Link.lacksPathChances(frame, p.Video, deadline))
}

func (j *frameJudge) judgeAudioFrame(p *publication, t *track, frame publishedFrame, m mark, carried carriage) {
	at, isSpeech := frame.Capture, frame.Flags&flagSpeech != 0
	if m&markJumped != 0 && !isSpeech {
		return // Trimmed silence is not expected.
	}
	live := j.judgeDeadline(p, frame, m, liveDeadline)
	if p.Teacher {
		j.judgePathFrame(p, at, live)
		for index := range j.windows {
			if w := &j.windows[index]; w.containsTime(at) {
				w.frameCounts[live]++
				w.group.Measures[metricTeacherAudio].addVerdict(live, j.makeSample(at, 0))
				w.group.addToSeries(at, live, m.getDelay())
			}
		}
	} else if carried.speakerAudio {
		j.addSpeakerVerdict(metricSpeakerAudio, at, p.SpeakerLink, live)
	}

	if isInAnyInterval(j.handoff.stageIntervals, at) {
		j.judgeStageFrame(p, frame, m)
	} else if p.Teacher {
		j.addDuration(metricDelay, at, m.getDelay(), live)
	}

	if m&markPlayed != 0 {
		t.judgedDelay = m.getDelay()
	}
	if isSpeech && isInAnyInterval(j.handoff.handoffIntervals, at) && (p.Teacher || carried.speakerAudio) {
		v := verdictPassed
		if m&markPlayed == 0 {
			v = j.judgeDeadline(p, frame, m, clampDeadline(t.getPlayoutDelay()))
		}
		j.addSpeakerVerdict(metricSkippedSpeech, at, p.SpeakerLink, v)
	}
}

func (j *frameJudge) judgeStageFrame(p *publication, frame publishedFrame, m mark) {
	id, v := metricStageAudio, j.judgeDeadline(p, frame, m, stageDeadline)
	if frame.Flags&flagLowCapacity != 0 || !j.config.Link.hasStageCapacity(frame.Capture) {
		id = metricStageAudioLowCapacity
	}
	j.addSpeakerVerdict(id, frame.Capture, p.SpeakerLink, v)
	j.updateMeasures(metricStageDelay, frame.Capture, p.SpeakerLink, func(measure *Measure) {
		measure.addDuration(v, j.makeSample(frame.Capture, m.getDelay()))
	})
}

// videoState follows one video track from one frame displayed on time to the next.
type videoState struct {
	speakerLink string
	// lastCapture is the capture time of the last frame judged, or 0.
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

func (j *frameJudge) judgeVideoFrame(p *publication, t *track, frame publishedFrame, m mark, carried carriage) {
	s, at := &t.video, frame.Capture
	if s.lastCapture == 0 {
		s.speakerLink, s.lastCapture, s.shownCapture = p.SpeakerLink, at, at
	}
	step := at.Sub(s.lastCapture)
	s.lastCapture = at
	isShown := m.getDelay() <= liveDeadline
	if isShown {
		s.shownLayer = m.getLayer()
	}

	if p.Teacher && (len(j.config.Link.CapLifts) > 0 || j.recovery.start != 0) {
		j.observeRecovery(s, at, m)
	}

	if p.Teacher && carried.teacherLayer >= 0 || !p.Teacher && carried.studentVideo {
		freezeID, framesID := s.getMetrics()
		j.updateMeasures(freezeID, at, s.speakerLink, func(measure *Measure) { measure.Total += uint64(step.Microseconds()) })
		s.pendingDuration += step
		v := j.judgeDeadline(p, frame, m, liveDeadline)
		if v == verdictExcused {
			s.excusedDuration += step
		}
		if frame.Flags&(flagLayer<<s.shownLayer) != 0 {
			j.addSpeakerVerdict(framesID, at, s.speakerLink, v)
		}
		if p.Teacher {
			j.judgeLayer(s, at, carried.teacherLayer, v)
		}
	}

	if isShown {
		// A growing delay lengthens the time for which the previous frame stayed on the screen.
		duration := s.pendingDuration
		if s.hasShown && duration > 0 {
			duration += m.getDelay() - s.shownDelay
		}
		j.endFreeze(t, duration)
		s.hasShown, s.shownDelay, s.shownCapture = true, m.getDelay(), at
	}
}

func (s *videoState) getMetrics() (freeze, frames metricID) {
	if s.speakerLink == "" {
		return metricTeacherFreeze, metricTeacherFrames
	}
	return metricStudentFreeze, metricStudentFrames
}

// judgeLayer judges the layer on the screen at one tick. A frozen screen has none.
func (j *frameJudge) judgeLayer(s *videoState, at timeline.Instant, bestLayer int, frameVerdict verdict) {
	if j.config.Link.isPhone() {
		bestLayer--
	}
	isLive := frameVerdict == verdictPassed || s.hasShown && at.Sub(s.shownCapture) <= maxFreeze
	v := failIf(s.shownLayer < bestLayer)
	if !isLive {
		v = frameVerdict
	}
	j.addVerdict(metricLayer, at, v)
}

// layerRecovery is the wait for layer after a cap has lifted at start, which is 0 without one.
type layerRecovery struct {
	start timeline.Instant
	layer int
}

// observeRecovery measures from a lift until the screen shows the best layer that the new cap fits. A lift
// gives no sample if that layer was already shown, or if it stops fitting first.
func (j *frameJudge) observeRecovery(s *videoState, at timeline.Instant, m mark) {
	l, r := &j.config.Link, &j.recovery
	getBestLayer := func() int {
		layer := j.computeCarriage(at, 0).teacherLayer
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
		j.addDuration(metricLayerRecovery, r.start, at.Sub(r.start)+m.getDelay(), verdictPassed)
		r.start = 0
	case getBestLayer() < r.layer:
		j.abandonRecovery(at)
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

// endFreeze judges the duration for which t's last frame stayed on the screen.
func (r *Recorder) endFreeze(t *track, duration time.Duration) {
	s := &t.video
	if duration > maxFreeze {
		frozen := Measure{Excused: uint64(duration.Microseconds())}
		if judged := duration - s.excusedDuration; judged > maxFreeze {
			frozen = Measure{Failed: uint64(judged.Microseconds()), Excused: uint64(s.excusedDuration.Microseconds())}
			frozen.Worst = r.makeSample(s.shownCapture, judged)
		}
		id, _ := s.getMetrics()
		// A freeze counts in every window that it overlaps, so that none can miss a silent second.
		for index := range r.windows {
			if w := &r.windows[index]; s.shownCapture < w.end && s.lastCapture >= w.start {
				r.config.Summary.getSpeakerGroup(w.group, s.speakerLink).Measures[id].mergeMeasure(&frozen)
			}
		}
	}
	s.pendingDuration, s.excusedDuration = 0, 0
}
