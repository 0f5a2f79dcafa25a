package check

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/participant/playout"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// playWithRepairs plays a minute of speech through a playout.Player that changes between stage and audience every 3 s, and never stalls.
// Each transmission of a frame is lost with lossRate, and repeated after repairTime. The listener's class clock slews to a new
// offset of up to maxClockError every 2 s.
func playWithRepairs(seed uint64, lossRate float64, repairTime, maxClockError time.Duration) *Measure {
	const transitTime = 60 * time.Millisecond
	type arrival struct {
		time  timeline.Instant
		frame wire.Frame
	}
	random, output := rand.New(rand.NewPCG(seed, 0)), newRateOutput()
	var arrivals []arrival
	for sequence := range uint32(61 * time.Second / wire.AudioFrameDuration) {
		capturedAt := getInstant(1).Add(time.Duration(sequence) * wire.AudioFrameDuration)
		next := arrival{capturedAt.Add(transitTime), wire.Frame{Sequence: sequence, Capture: timeline.ClassTime(capturedAt)}}
		for random.Float64() < lossRate {
			next.time = next.time.Add(repairTime)
		}
		arrivals = append(arrivals, next)
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return int(a.time - b.time) })
	player, adjustAt := playout.NewPlayer(output, "student"), getInstant(1)
	var clock timeline.Clock
	for now := getInstant(1); now < getInstant(61); {
		if now >= adjustAt {
			clock.Adjust(now, time.Duration(random.Int64N(int64(maxClockError)+1)))
			adjustAt = now.Add(2 * time.Second)
		}
		for ; arrivals[0].time <= now; arrivals = arrivals[1:] {
			player.HandleFrame(now, &arrivals[0].frame)
		}
		goal := playout.Goal{Target: 900 * time.Millisecond, Ceiling: 265 * time.Millisecond, Limit: playout.MaxDelay}
		if now.Sub(0)/(3*time.Second)%2 == 1 {
			goal.Target, goal.IsStage = 80*time.Millisecond, true
		}
		now = min(player.Advance(now, clock.GetClassTime(now), goal), arrivals[0].time)
	}
	return output.getMeasure()
}

func TestPlayerKeepsItsRateThroughRepairsAndItsOwnClocksSlewing(t *testing.T) {
	for _, lossRate := range []float64{0, 0.05, 0.4} {
		for _, repairTime := range []time.Duration{20 * time.Millisecond, 120 * time.Millisecond} {
			var total Measure
			for seed := range uint64(10) {
				total.mergeMeasure(playWithRepairs(seed, lossRate, repairTime, 50*time.Millisecond))
			}
			if total.Failed > 0 || total.Total < 100 {
				t.Errorf("lossRate %v, repairTime %v: %d violations in %d runs, expected 0 in at least 100",
					lossRate, repairTime, total.Failed, total.Total)
			}
		}
	}
}
