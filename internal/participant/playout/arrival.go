package playout

import (
	"time"

	"zuhra.academy/classroom/internal/wire"
)

const (
	// A quantile estimate rises by one step for a sample above it and falls by another for a sample below it,
	// so the ratio of the steps selects the quantile: the 33rd percentile for usual, and the 98th for tail.
	usualRise, usualFall = 2 * time.Millisecond, 4 * time.Millisecond
	tailRise, tailFall   = 10 * time.Millisecond, 200 * time.Microsecond
	// arrivalMargin lets a voice absorb one more lost datagram than its estimates cover.
	arrivalMargin = wire.AudioFrameDuration
)

// arrivalMeter estimates the age at which one voice's frames arrive.
type arrivalMeter struct {
	// usual is the age of a frame that needs no repair, and tail the age that few frames exceed.
	usual, tail time.Duration
	sampleCount int32
}

func (m *arrivalMeter) addSample(age time.Duration) {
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
	m.tail = min(m.tail, maxStageTarget)
}

// getTarget returns the delay that the voice needs. It covers the tail only up to ceiling, beyond which
// occasional stalls cost a conversation less than a standing delay does.
func (m *arrivalMeter) getTarget(ceiling time.Duration) time.Duration {
	if m.sampleCount == 0 {
		return ceiling
	}
	return max(min(m.tail+arrivalMargin, ceiling), m.usual+arrivalMargin)
}
