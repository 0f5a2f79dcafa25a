package check

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// driftHorizon is the largest distance between two capture times that count as simultaneous.
const driftHorizon = 100 * time.Millisecond

// driftTrack holds the delays of one publication around the interval being evaluated.
type driftTrack struct {
	publication *publication
	points      []driftPoint
	// cursor is the index of the first point that was not captured before the sample.
	cursor int
}

type driftPoint struct {
	capture timeline.Instant
	delay   time.Duration
	isClean bool
}

// evaluateDrift evaluates T7 for the frames captured in span. The frames up to driftHorizon later have been evaluated.
func (e *frameEvaluator) evaluateDrift(span interval) {
	around := interval{span.start.Add(-driftHorizon), span.end.Add(driftHorizon)}
	points := e.config.Summary.driftPoints[:0]
	var tracks []driftTrack
	for _, p := range e.recent {
		if p.overlapsInterval(around.start, around.end) {
			first := len(points)
			points = e.appendDriftPoints(points, p, around)
			tracks = append(tracks, driftTrack{publication: p, points: points[first:]})
		}
	}
	e.config.Summary.driftPoints = points
	for index := range tracks {
		for other := range tracks {
			tracks[other].cursor = 0
		}
		for _, point := range tracks[index].points {
			if span.containsTime(point.capture) {
				e.evaluateDriftPoint(tracks, tracks[index].publication, point)
			}
		}
	}
}

// appendDriftPoints appends the played frames of p. A picture is left out together with its voice.
func (e *frameEvaluator) appendDriftPoints(points []driftPoint, p *publication, span interval) []driftPoint {
	t, voiceTrack, voice := e.findTrack(p.Origin, p.Video), e.findTrack(p.Origin, false), p
	for _, other := range e.recent {
		if other.Origin == p.Origin && !other.Video {
			voice = other
		}
	}
	for index, last := p.findFrame(span.start), p.findFrame(span.end); t != nil && index < last; index++ {
		frame, m := &p.Frames[index], t.getMark(p.FirstCounter+uint32(index))
		voiceMark := m
		if p.Video {
			voiceMark = 0
			if voiceTrack != nil && m.isPlayed() {
				voiceMark = voiceTrack.getMark(voice.FirstCounter + uint32(max(voice.findFrame(frame.Capture+1)-1, 0)))
			}
		}
		if m.isPlayed() && voiceMark&markExcludedFromDrift == 0 {
			points = append(points, driftPoint{frame.Capture, m.getDelay(), frame.getKind() == kindClean})
		}
	}
	return points
}

// evaluateDriftPoint takes the largest difference between the delay of point, a frame of p, and that of a
// simultaneous frame which must be in step with it. A voice is compared only with voices.
func (e *frameEvaluator) evaluateDriftPoint(tracks []driftTrack, p *publication, point driftPoint) {
	isInAudience := !isInAnyInterval(e.handoff.stageIntervals, point.capture) && e.handoff.findHandoff(point.capture) == nil
	comparesCleanVoices := !isInAudience && !p.Video && point.isClean && e.config.Link.getKind(point.capture) == kindClean
	drift := time.Duration(-1)
	for index := range tracks {
		other := &tracks[index]
		if other.publication == p || other.publication.Video && !p.Video {
			continue
		}
		nearest, isFound := other.findNearestPoint(point)
		if isFound && (isInAudience || other.publication.Origin == p.Origin || comparesCleanVoices && nearest.isClean) {
			drift = max(drift, (point.delay - nearest.delay).Abs())
		}
	}
	key := tallyKey{id: metricVoiceDrift}
	if p.Video {
		key.id = metricPictureDrift
	}
	if drift >= 0 {
		e.addFrameDuration(key, point.capture, drift, verdictPassed)
	}
}

// findNearestPoint returns the point before or after sample whose delay is closer, because trimming silence changes
// the delay of all tracks between two frames. The capture time of sample must not decrease between calls.
func (t *driftTrack) findNearestPoint(sample driftPoint) (nearest driftPoint, isFound bool) {
	for t.cursor < len(t.points) && t.points[t.cursor].capture < sample.capture {
		t.cursor++
	}
	for _, point := range t.points[max(t.cursor-1, 0):min(t.cursor+1, len(t.points))] {
		isCloser := !isFound || (point.delay-sample.delay).Abs() < (nearest.delay-sample.delay).Abs()
		if isCloser && point.capture.Sub(sample.capture).Abs() <= driftHorizon {
			nearest, isFound = point, true
		}
	}
	return nearest, isFound
}
