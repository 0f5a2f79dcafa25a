package replica

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// wallClocks holds the last reading of each peer's wall clock. Its results are right while only a minority's clocks are wrong.
type wallClocks map[link.NodeID]clockReading

type clockReading struct {
	unixSeconds uint32
	receivedAt  timeline.Instant
}

// recordReading ignores the 0 of a peer without a wall clock.
func (w wallClocks) recordReading(now timeline.Instant, peer link.NodeID, unixSeconds uint32) {
	if unixSeconds != 0 {
		w[peer] = clockReading{unixSeconds, now}
	}
}

// listWallTimes returns, in ascending order, what the clocks of this replica and of each peer that it has heard from show at now.
func (g *group) listWallTimes(now timeline.Instant) []uint32 {
	times := []uint32{g.capacity.observeConditions().UnixSeconds}
	for _, reading := range g.clocks {
		times = append(times, reading.unixSeconds+uint32(now.Sub(reading.receivedAt)/time.Second))
	}
	slices.Sort(times)
	return times
}

func (g *group) getMajority() int { return len(g.replicas)/2 + 1 }

// getWallTimeBounds returns the latest time that a majority's clocks have reached, or 0, and the earliest that a majority's have not
// passed. Every majority has a right clock, so the true time lies between them.
func (g *group) getWallTimeBounds(now timeline.Instant) (lower, upper uint32) {
	times := g.listWallTimes(now)
	if len(times) < g.getMajority() {
		return 0, slices.Max(times)
	}
	return times[len(times)-g.getMajority()], times[g.getMajority()-1]
}

// findAgreedWallTime returns the latest time on which a majority's clocks agree within maxClockLagSeconds, or 0.
func (g *group) findAgreedWallTime(now timeline.Instant) uint32 {
	times := g.listWallTimes(now)
	for last := len(times) - 1; last+1 >= g.getMajority(); last-- {
		if times[last]-times[last+1-g.getMajority()] <= maxClockLagSeconds {
			return times[last]
		}
	}
	return 0
}
