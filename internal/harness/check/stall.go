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
	for _, group := range s.Groups {
		for id := range group.Measures {
			measure, flight := &group.Measures[id], metrics[id].getFlightDuration()
			for timeIndex, count := range measure.MissCounts {
				first := timeline.Instant(0).Add(time.Duration(timeIndex) * missResolution)
				if slices.ContainsFunc(stalls, func(stall MachineStall) bool {
					return first < stall.End && first.Add(missResolution+flight) > stall.Start &&
						(stall.Classes == nil || slices.Contains(stall.Classes, group.Scope.Class))
				}) {
					measure.StallMissCount += count
				}
			}
			measure.MissCounts = nil
		}
	}
}
