package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// A quantile estimate rises by one step for a sample above it and falls by another for a sample below it,
	// so the ratio of the steps selects the quantile: the 33rd percentile for usual, and the 98th for tail.
	usualRise, usualFall = 2 * time.Millisecond, 4 * time.Millisecond
	tailRise, tailFall   = 10 * time.Millisecond, 200 * time.Microsecond
	// arrivalMargin lets a voice absorb one more lost datagram than its estimates cover.
	arrivalMargin = wire.AudioFrameDuration
	// repairReserve is delay of which the parent is not told, for the rare frame that misses the announced deadline.
	repairReserve = 15 * time.Millisecond
	// teacherMargin lets the teacher's voice absorb a second lost datagram in a row. A student's stalls for 5 ms instead.
	teacherMargin = 15 * time.Millisecond
	// redundancyMarkLifetime outlasts pauses, whose frames have no mark, and the noise of the publisher's estimates.
	redundancyMarkLifetime = 20 * time.Second
)

// arrivalMeter estimates the age at which one track's frames arrive.
type arrivalMeter struct {
	// usual is the age of a frame that needs no repair, and tail the age that few frames exceed.
	usual, tail time.Duration
	sampleCount int32
}

func (m *arrivalMeter) addSample(age, maxDelay time.Duration) {
	m.usual = min(max(age, m.usual-usualFall), m.usual+usualRise)
	m.sampleCount = min(m.sampleCount+1, 1<<20)
	if m.sampleCount == 1 || age > m.tail && age < m.tail+tailRise {
		m.tail = age
	} else if age > m.tail {
		m.tail += tailRise
	} else {
		// The second term lets the tail forget a first sample that was late.
		m.tail -= max(tailFall, (m.tail-age)/time.Duration(m.sampleCount))
	}
	m.tail = min(m.tail, maxDelay+maxVideoLateness)
}

// pathMeter measures the path from one publisher.
type pathMeter struct {
	grant        class.EventIndex
	audio, video arrivalMeter
	// lacksRedundancyUntil is redundancyMarkLifetime after the last frame with LacksRedundancy.
	lacksRedundancyUntil timeline.ClassTime
}

func (m *pathMeter) addFrame(frame *wire.Frame, age time.Duration) {
	if frame.Stream.Grant > m.grant {
		*m = pathMeter{grant: frame.Stream.Grant}
	}
	switch {
	case frame.Stream.Grant < m.grant:
	case frame.IsAudio():
		m.audio.addSample(age, maxStageTarget)
		if frame.LacksRedundancy {
			m.lacksRedundancyUntil = frame.Capture.Add(redundancyMarkLifetime)
		}
	case !frame.IsScreen:
		m.video.addSample(age, feedbackStageTarget)
	}
}

// getDeadline returns the age by which nearly all frames arrive, video by the time that it is out of step. It covers
// the tails only up to ceiling, beyond which occasional stalls cost a conversation less than a standing delay does.
func (m *pathMeter) getDeadline(ceiling time.Duration) time.Duration {
	if m.audio.sampleCount == 0 {
		return ceiling
	}
	tail := max(m.audio.tail+arrivalMargin, m.video.tail-maxVideoLateness)
	return max(min(tail, ceiling), m.audio.usual+arrivalMargin)
}

// getTarget returns the delay at which the voice plays.
func (m *pathMeter) getTarget(ceiling time.Duration) time.Duration {
	deadline := m.getDeadline(ceiling)
	return max(deadline, min(deadline+repairReserve, ceiling))
}
