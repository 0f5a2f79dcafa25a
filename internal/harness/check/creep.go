package check

import "time"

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
	if r.handoff.active != nil || r.handoff.holdsSlot {
		c.frameCount, c.sum = 0, 0
		return
	}
	c.sum += delay
	c.frameCount++
	if c.frameCount < creepBlockSize {
		return
	}
	mean := c.sum / creepBlockSize
	c.blockCount++
	if c.blockCount == 2 {
		c.baseline = mean
	} else if c.blockCount > 3 {
		c.largestRise = max(c.largestRise, mean-c.previous)
	}
	c.previous, c.latest, c.frameCount, c.sum = c.latest, mean, 0, 0
}

// evaluateCreep allows a phone one adaptation to its link, and extrapolates the remaining growth to the whole
// presence, so that steady growth has the same value in every link class.
func (r *Recorder) evaluateCreep() {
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
