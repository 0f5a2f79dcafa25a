package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// TickInterval is the time between a leader's entries with Batch.IsTick.
	TickInterval = time.Second
	// maxEntryInterval allows for an election, and for the rounding of the wall clock.
	maxEntryInterval = 2 * TickInterval
	// maxOutageCount bounds the memory of a class. Further outages extend the last.
	maxOutageCount = 64
)

// Outage is a period, on the leaders' wall clocks, in which a shard committed nothing. Any node may have taken students in it and died
// before it could report them, and the teacher may have come and gone. The StartUnixSeconds 0 stands for the class's creation.
type Outage struct {
	_                                struct{} `cbor:",toarray"`
	StartUnixSeconds, EndUnixSeconds uint32
}

// outageHistory holds the outages of one class.
type outageHistory struct {
	// AvailableUnixSeconds dates the class's newest entry or its end, and RecoveryUnixSeconds the first entry after the last outage.
	AvailableUnixSeconds uint32 `cbor:"1,keyasint,omitempty"`
	RecoveryUnixSeconds  uint32 `cbor:"2,keyasint,omitempty"`
	// Outages includes those before the start of a scheduled class, which a teacher can start without a quorum.
	Outages []Outage `cbor:"3,keyasint,omitempty"`
}

// HasRunningClass reports whether any class has not ended.
func (s *Shard) HasRunningClass() bool {
	for _, state := range s.classes {
		if !state.head.Ended {
			return true
		}
	}
	return false
}

func (s *Shard) applyTick(index uint64) {
	for _, state := range s.classes {
		// A class that no entry has changed is in no snapshot, so only some replicas have it.
		if state.version.changedIndex != 0 && !state.head.Ended && state.version.admitEntry(index) {
			state.recordAvailability()
		}
	}
}

// recordAvailability precedes the other effects of an entry on the class.
func (c *classState) recordAvailability() { c.lifecycle.Outages = c.getOutageHistory() }

// getOutageHistory includes the outage that the entry being applied ends.
func (c *classState) getOutageHistory() outageHistory {
	history := c.lifecycle.Outages
	if c.head.Ended || !c.shard.conditions.HasRules(RulesOfFormat4) {
		return history
	}
	start, end := history.AvailableUnixSeconds, c.shard.conditions.UnixSeconds
	history.AvailableUnixSeconds = end
	// A step back to another leader's clock can hide an outage of any length.
	start, end = min(start, end), max(start, end)
	duration := time.Duration(end-start) * time.Second
	// A class from disk formats 1 to 3 has had entries without a time.
	if start == 0 && end != 0 && c.head.Index == 0 && len(c.recorders) == 0 {
		history.Outages = []Outage{{EndUnixSeconds: end}}
	}
	if start == 0 || duration <= maxEntryInterval {
		return history
	}
	history.RecoveryUnixSeconds = history.AvailableUnixSeconds
	// An outage within VisitCheckpointInterval loses no more than the death of a recorder does at any time.
	if duration <= VisitCheckpointInterval {
		return history
	}
	if count := len(history.Outages); count == maxOutageCount {
		last := history.Outages[count-1]
		history.Outages, start, end = history.Outages[:count-1], min(start, last.StartUnixSeconds), max(end, last.EndUnixSeconds)
	}
	history.Outages = append(slices.Clip(history.Outages), Outage{StartUnixSeconds: start, EndUnixSeconds: end})
	return history
}

// DecodeAttendancePage moves the page's Outages into its Gaps. The class was created at startUnixSeconds, which its shard does not know.
func DecodeAttendancePage(data []byte, startUnixSeconds uint32) (page AttendancePage, err error) {
	if err := DecodeBody(data, &page); err != nil {
		return page, err
	}
	convertSeconds := func(unixSeconds uint32) timeline.ClassTime {
		return timeline.ClassOrigin.Add(time.Duration(max(unixSeconds, startUnixSeconds)-startUnixSeconds) * time.Second)
	}
	var union []interval
	for _, gap := range page.Gaps {
		union = addInterval(union, interval(gap))
	}
	for _, outage := range page.Outages {
		gap := interval{Start: convertSeconds(outage.StartUnixSeconds), End: convertSeconds(outage.EndUnixSeconds)}
		if outage.StartUnixSeconds != 0 || gap.End.Sub(gap.Start) > VisitCheckpointInterval {
			union = addInterval(union, gap)
		}
	}
	page.Gaps, page.Outages = convertToGaps(union), nil
	return page, nil
}
