// Command failover-bound counts the viewers of the peak evening whom an ideal failover leaves without a speaker for over 1 s after
// a region's loss. Links have no cap, servers take no time, and both ends repeat without pause.
// See journal/bugs/k54-search-behind-cores.md.
package main

import (
	"fmt"
	"math/rand/v2"
)

// Times are in milliseconds.
const (
	meanBurst, deadline, tick = 80.0, 1000.0, 40.0
	sampleCount               = 20_000_000
	// A sixth of the viewers are affected, a ninth are in each lossy class, and half of those lose packets in bursts.
	viewersPerLinkClass = 400_000.0 / 6 / 9 / 2
)

// drawCrossing returns the time in which a link with lossRate has been outside its bursts for openTime.
func drawCrossing(random *rand.Rand, lossRate, openTime float64) float64 {
	elapsed := openTime
	if random.Float64() < lossRate {
		elapsed += meanBurst * random.ExpFloat64()
	}
	meanOpen := meanBurst * (1 - lossRate) / lossRate
	for open := meanOpen * random.ExpFloat64(); open < openTime; open += meanOpen * random.ExpFloat64() {
		elapsed += meanBurst * random.ExpFloat64()
	}
	return elapsed
}

// printLateHands prints the share of the taps, in the second after a relay's death, that take over 500 ms on bad links with 80 ms for floor
// control. A client sends to its standby after silence. Taps that are late anyway count as excused.
func printLateHands(random *rand.Rand, silence float64) {
	const tapCount = 1_000_000
	lateCount := 0
	for index := range tapCount {
		lossRate, oneWay := 0.25+0.15*random.Float64(), 20+60*random.Float64()
		duration := 2*oneWay + 80
		if index%2 == 0 {
			duration += drawCrossing(random, lossRate, 0) + drawCrossing(random, lossRate, 0)
		}
		if wait := oneWay + silence - 1000*random.Float64(); duration <= 500 && duration+wait > 500 {
			lateCount++
		}
	}
	fmt.Printf("standby after %3.0f ms of silence: %.1f%% of hands are late\n", silence, 100*float64(lateCount)/tapCount)
}

func main() {
	for _, silence := range []float64{tick, 2 * tick, 200} {
		printLateHands(rand.New(rand.NewPCG(2, 2)), silence)
	}
	random := rand.New(rand.NewPCG(1, 1))
	// The targets let a packet cross in the third open slot of 20 ms, which is after 40 ms.
	for _, openTime := range []float64{0, 40} {
		for _, silence := range []float64{tick, 200} {
			lateCount := 0.0
			for _, lossRange := range [][2]float64{{0.05, 0.15}, {0.15, 0.25}, {0.25, 0.4}} {
				for range sampleCount {
					lossRate, oneWay := lossRange[0]+random.Float64()*(lossRange[1]-lossRange[0]), 20+60*random.Float64()
					// The last packet arrives, the client notices the silence, its request crosses, and the speech crosses.
					if 3*oneWay+silence+drawCrossing(random, lossRate, openTime)+drawCrossing(random, lossRate, openTime) > deadline {
						lateCount += viewersPerLinkClass / sampleCount
					}
				}
			}
			fmt.Printf("crossing needs %2.0f ms, suspicion after %3.0f ms: %.1f late viewers\n", openTime, silence, lateCount)
		}
	}
}
