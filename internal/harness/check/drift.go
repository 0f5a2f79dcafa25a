package check

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// driftHorizon is the largest distance between two outputs that count as simultaneous.
	driftHorizon = 100 * time.Millisecond
	// maxDriftSampleCount exceeds the 14 tracks that can play between two frames of one voice.
	maxDriftSampleCount = 32
)

// driftState compares the delays of everything that a client puts out between two frames of a reference
// voice: the teacher's while it plays, else another.
type driftState struct {
	reference *track
	last      playedFrame
	samples   []driftSample
}

type driftSample struct {
	time      timeline.Instant
	delay     time.Duration
	isPicture bool
}

func (r *Recorder) addDriftSample(sample driftSample) {
	if len(r.drift.samples) == maxDriftSampleCount {
		r.judgeDrift(&r.drift.last)
	}
	r.drift.samples = append(r.drift.samples, sample)
}

func (r *Recorder) observeVoiceDrift(t *track, current *playedFrame, isTeacher bool) {
	d := &r.drift
	if t != d.reference && !isTeacher && d.reference != nil && current.time.Sub(d.last.time) <= driftHorizon {
		r.addDriftSample(driftSample{time: current.time, delay: current.getDelay()})
		return
	}
	if d.reference == nil {
		d.last = *current
	}
	if len(d.samples) > 0 {
		r.judgeDrift(current)
	}
	d.reference, d.last = t, *current
}

// judgeDrift judges the samples between the last reference frame and next. A sample's offset is taken
// from the closer of the two, because trimming silence changes the delay of all tracks at one instant
// in an unspecified order. Its drift is its largest distance to any voice.
func (r *Recorder) judgeDrift(next *playedFrame) {
	d := &r.drift
	var earliestVoice, latestVoice time.Duration
	samples := d.samples[:0]
	for _, sample := range d.samples {
		offset := neverDuration
		for _, reference := range [...]*playedFrame{&d.last, next} {
			candidate := sample.delay - reference.getDelay()
			if sample.time.Sub(reference.time).Abs() <= driftHorizon && (offset == neverDuration || candidate.Abs() < offset.Abs()) {
				offset = candidate
			}
		}
		if offset == neverDuration {
			continue
		}
		if sample.delay = offset; !sample.isPicture {
			earliestVoice, latestVoice = min(earliestVoice, offset), max(latestVoice, offset)
		}
		samples = append(samples, sample)
	}
	for _, sample := range samples {
		id := metricVoiceDrift
		if sample.isPicture {
			id = metricPictureDrift
		}
		r.addDuration(id, sample.time, max(sample.delay-earliestVoice, latestVoice-sample.delay), verdictPassed)
	}
	d.samples = samples[:0]
}

// creepBlockSize is 2 s of audio frames.
const creepBlockSize = 100

// creepState holds the mean delay in blocks of the teacher's frames played in the audience.
type creepState struct {
	frameCount, blockCount int
	sum                    time.Duration
	// baseline is the mean of the second block, because the first includes the start of playout.
	baseline, latest time.Duration
	// previous is the mean of the block before the latest. largestRise is the largest growth from any block
	// since the baseline to the next but one, because one adaptation can straddle two blocks.
	previous, largestRise time.Duration
}

func (r *Recorder) observeCreep(delay time.Duration) {
	c := &r.creep
	if r.handoff.active || r.handoff.holdsSlot {
		c.frameCount, c.sum = 0, 0
		return
	}
	c.sum += delay
	if c.frameCount++; c.frameCount < creepBlockSize {
		return
	}
	mean := c.sum / creepBlockSize
	if c.blockCount++; c.blockCount == 2 {
		c.baseline = mean
	} else if c.blockCount > 3 {
		c.largestRise = max(c.largestRise, mean-c.previous)
	}
	c.previous, c.latest, c.frameCount, c.sum = c.latest, mean, 0, 0
}

// judgeCreep allows a phone one adaptation to its link, and extrapolates the remaining growth to the whole
// presence, so that steady growth has the same value in every link class.
func (r *Recorder) judgeCreep() {
	c, measures := &r.creep, &r.windows[0].group.Measures
	growth, stepCount := c.latest-c.baseline, c.blockCount-2
	if stepCount < 1 {
		return
	}
	measures[metricGrowth].addDuration(verdictPassed, r.makeSample(r.end, max(growth, 0)))
	if r.config.Link.isPhone() && stepCount > 2 {
		growth = min(growth, time.Duration(float64(growth-c.largestRise)*float64(stepCount)/float64(stepCount-2)))
	}
	measures[metricCreep].addDuration(verdictPassed, r.makeSample(r.end, max(growth, 0)))
}
