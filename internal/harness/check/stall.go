package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// missResolution is that of the capture times in Measure.MissCounts.
const missResolution = 50 * time.Millisecond

// MachineStall is a time in which the host did not run a test machine.
type MachineStall struct {
	Start, End timeline.Instant
	// Classes lists the classes whose frames crossed that machine. nil stands for all.
	Classes []string
}

func (m *Measure) addMiss(capture timeline.Instant) {
	m.addMisses(int64(capture.Sub(0)/missResolution), 1)
}

func (m *Measure) addMisses(timeIndex int64, count uint64) {
	if m.MissCounts == nil {
		m.MissCounts = map[int64]uint64{}
	}
	m.MissCounts[timeIndex] += count
}

// getFlightDuration returns the time from its capture for which a frame of m can be in flight.
func (m *metric) getFlightDuration() time.Duration {
	switch {
	case m.target != "T5":
		return liveDeadline
	case m.kinds == narrowLinks:
		return narrowStageDeadline
	}
	return stageDeadline
}

// AttributeMisses counts apart the misses of frames that were in flight during one of stalls. They stay in the
// totals. Call it once for the summary of each machine, before the merge.
func (s *Summary) AttributeMisses(stalls []MachineStall) {
	type flightKind struct {
		className string
		duration  time.Duration
	}
	stallCounts := map[flightKind][]int32{}
	for _, group := range s.Groups {
		for id := range group.Measures {
			measure, kind := &group.Measures[id], flightKind{group.Scope.Class, metrics[id].getFlightDuration()}
			if len(measure.MissCounts) > 0 && stallCounts[kind] == nil {
				stallCounts[kind] = countStallsByCapture(stalls, kind.className, kind.duration)
			}
			counts := stallCounts[kind]
			for timeIndex, count := range measure.MissCounts {
				if timeIndex >= 0 && timeIndex < int64(len(counts)) && counts[timeIndex] > 0 {
					measure.StallMissCount += count
				}
			}
			measure.MissCounts = nil
		}
	}
}

// countStallsByCapture returns, for each capture time in units of missResolution, how many stalls can have delayed a frame of the class.
func countStallsByCapture(stalls []MachineStall, className string, flightDuration time.Duration) []int32 {
	counts := []int32{0}
	for _, stall := range stalls {
		if stall.Classes == nil || slices.Contains(stall.Classes, className) {
			first := int(max(stall.Start.Sub(0)-flightDuration, 0) / missResolution)
			end := max(int((stall.End.Sub(0)+missResolution-1)/missResolution), first)
			counts = growSlice(counts, end+1)
			counts[first]++
			counts[end]--
		}
	}
	for index := range counts[1:] {
		counts[index+1] += counts[index]
	}
	return counts
}
