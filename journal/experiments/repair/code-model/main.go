// Command code-model compares copies with an ideal sliding-window code on one hop. Each tick of 10 ms has one frame.
package main

import (
	"fmt"
	"math"
	"math/rand"
)

const (
	tickCount      = 600_000
	lossRate       = 0.33
	burstTicks     = 8
	roundTripTicks = 13
	expiryTicks    = 90
	symbolSize     = 1.2
)

// drawTrace returns whether each tick's packet arrives.
func drawTrace(random *rand.Rand, hasBursts bool) []bool {
	trace, isLost := make([]bool, tickCount+200), false
	for index := range trace {
		switch {
		case !hasBursts:
			isLost = random.Float64() < lossRate
		case isLost:
			isLost = random.Float64() > 1.0/burstTicks
		default:
			isLost = random.Float64() < lossRate/(1-lossRate)/burstTicks
		}
		trace[index] = !isLost
	}
	return trace
}

// hop is indexed by tick. The sender knows the receiver's state at the tick known.
type hop struct {
	down                      []bool
	arrivals, sends, deficits []int
	missing                   []int
	known, equationCount      int
	sentSize, credit, spacing float64
}

func (h *hop) sendCopies(tick int) {
	for index := max(tick-expiryTicks, 0); index < tick; index++ {
		if h.arrivals[index] > h.known && (float64(tick-h.sends[index]) >= h.spacing || h.sends[index] <= h.known) {
			h.sentSize, h.sends[index] = h.sentSize+1, tick
			if h.down[tick] {
				h.arrivals[index] = min(h.arrivals[index], tick)
			}
		}
	}
}

func (h *hop) sendSymbols(tick int) {
	h.credit += float64(tick-h.known+2*h.deficits[max(h.known, 0)]) / h.spacing
	for ; h.credit >= 1; h.credit-- {
		h.sentSize += symbolSize
		if h.down[tick] {
			h.equationCount++
		}
	}
	if h.equationCount >= len(h.missing) {
		for _, index := range h.missing {
			h.arrivals[index] = tick
		}
		h.missing, h.equationCount = h.missing[:0], 0
	}
	h.deficits[tick] = len(h.missing) - h.equationCount
}

func runModel(hasBursts, isCoded bool, spacing float64) {
	random := rand.New(rand.NewSource(1)) //nolint:gosec // The model must replay.
	down, up := drawTrace(random, hasBursts), drawTrace(random, hasBursts)
	h := hop{down: down, known: -1, spacing: spacing}
	h.arrivals, h.sends, h.deficits = make([]int, tickCount), make([]int, tickCount), make([]int, tickCount)
	for tick := range tickCount {
		if tick >= roundTripTicks && tick%2 == 0 && up[tick] {
			h.known = tick - roundTripTicks
		}
		h.sentSize, h.sends[tick], h.arrivals[tick] = h.sentSize+1, tick, tick
		if !down[tick] {
			h.missing, h.arrivals[tick] = append(h.missing, tick), math.MaxInt
		}
		if isCoded {
			h.sendSymbols(tick)
		} else {
			h.sendCopies(tick)
		}
	}
	fmt.Printf("bursts=%v coded=%v bytes=%.2f", hasBursts, isCoded, h.sentSize/tickCount)
	for _, slack := range []int{10, 17, 37} {
		lateCount := 0
		for index, arrival := range h.arrivals[:tickCount-200] {
			if arrival-index > slack {
				lateCount++
			}
		}
		fmt.Printf(" late at %d ms=%.3f%%", 10*slack, 100*float64(lateCount)/tickCount)
	}
	fmt.Println()
}

func main() {
	for _, hasBursts := range []bool{true, false} {
		for _, spacing := range []float64{4, 6, 8, 12, 16} {
			runModel(hasBursts, false, spacing)
			runModel(hasBursts, true, spacing)
		}
	}
}
