package netem

import (
	"math"
	"time"
)

// Each random process of a path hashes its own stream number into the seed.
const (
	streamPacket = iota + 1
	streamBurst
	streamJitter
)

// minJitterInterval is the shortest distance between two independent jitter values.
const minJitterInterval = 40 * time.Millisecond

// hash is the SplitMix64 output at position index of the sequence that starts at seed. Random access
// to it makes every trace a pure function of time.
func hash(seed, index uint64) uint64 {
	value := seed + (index+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// convertToUnit maps 32 random bits to the open interval from 0 to 1.
func convertToUnit(bits uint32) float64 { return (float64(bits) + 0.5) / (1 << 32) }

// burstState is the state of the Gilbert-Elliott chain, constant from start until before end.
type burstState struct {
	start, end time.Duration
	isBad      bool
}

// findBurstState evaluates the chain at the time at, in constant expected time.
//
// A two-state Markov chain with bad share p and mean bad duration d equals a process that redraws
// its state, bad with probability p, at Poisson instants of mean distance d(1-p). The state is thus
// that of the last redraw, and the redraws in each cell of that length derive from the cell's index.
func findBurstState(seed uint64, params *Params, at time.Duration) burstState {
	cellDuration := max(time.Duration(float64(params.BurstDuration)*(1-params.BurstLossRate)), time.Microsecond)
	cell := floorDivide(at, cellDuration)
	state := burstState{end: time.Duration(cell+1) * cellDuration}
	for isFound := false; !isFound; cell-- {
		cellSeed := hash(seed, uint64(cell))
		position := 0.0
		for index := uint64(0); ; index++ {
			bits := hash(cellSeed, index)
			if position -= math.Log(convertToUnit(uint32(bits))); position >= 1 {
				break
			}
			redraw := time.Duration(cell)*cellDuration + time.Duration(position*float64(cellDuration))
			if redraw > at {
				state.end = redraw
				break
			}
			state.start, state.isBad, isFound = redraw, convertToUnit(uint32(bits>>32)) < params.BurstLossRate, true
		}
	}
	return state
}

// computeJitter returns the deviation from the mean delay at the time at. It interpolates between
// random knots that are far enough apart for a later packet never to overtake an earlier one.
func computeJitter(seed uint64, jitter, at time.Duration) time.Duration {
	knotInterval := max(minJitterInterval, 2*jitter)
	knot := floorDivide(at, knotInterval)
	weight := float64(at-time.Duration(knot)*knotInterval) / float64(knotInterval)
	before := convertToUnit(uint32(hash(seed, uint64(knot))))
	after := convertToUnit(uint32(hash(seed, uint64(knot+1))))
	// The square of a uniform value has mean 1/3 and the right skew of real delay distributions.
	square := before*before*(1-weight) + after*after*weight
	return time.Duration((1.5*square - 0.5) * float64(jitter))
}

func floorDivide(dividend, divisor time.Duration) int64 {
	quotient := int64(dividend / divisor)
	if dividend%divisor < 0 {
		quotient--
	}
	return quotient
}
