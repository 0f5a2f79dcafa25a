package floor

import (
	"time"

	"zuhra.academy/classroom/internal/class"
)

// maxLivePeriodCount bounds the memory of a class whose teacher reconnects very often.
const maxLivePeriodCount = 1024

// LifecycleReport answers class.RequestReadLifecycle. It includes the events that have no final stamp yet.
type LifecycleReport struct {
	Lifecycle class.Lifecycle `cbor:"1,keyasint"`
	// Teacher is the user whose name is Lifecycle.TeacherName.
	Teacher  class.UserID `cbor:"2,keyasint,omitempty"`
	HasEnded bool         `cbor:"3,keyasint,omitempty"`
	// UnixSeconds is the wall clock of the shard's leader.
	UnixSeconds uint32 `cbor:"4,keyasint,omitempty"`
}

// lifecycleHistory is what floor control keeps of a class's lifecycle beside class.State.
type lifecycleHistory struct {
	Teacher class.UserID `cbor:"1,keyasint,omitempty"`
	// LivePeriods is in ascending order. The last ends at class.MaxStamp while the class is live.
	LivePeriods []interval `cbor:"2,keyasint,omitempty"`
	// CountsLiveOnly is that of the class's first VisitReport. A class from disk formats 1 and 2 lacks the events that say when it
	// was live, so all of its visits count.
	CountsLiveOnly bool `cbor:"3,keyasint,omitempty"`
}

func (c *classState) readLifecycle() LifecycleReport {
	return LifecycleReport{
		Lifecycle: c.head.Lifecycle, Teacher: c.lifecycle.Teacher, HasEnded: c.head.Ended, UnixSeconds: c.shard.conditions.UnixSeconds,
	}
}

// recordTeacher takes each new event.
func (h *lifecycleHistory) recordTeacher(event *class.Event) {
	if event.Kind == class.EventEpoch && event.User != "" {
		h.Teacher = event.User
	}
}

// recordLiveness takes the state after each event with a final stamp.
func (h *lifecycleHistory) recordLiveness(final *class.State) {
	last := len(h.LivePeriods) - 1
	wasLive := last >= 0 && h.LivePeriods[last].End == class.MaxStamp
	switch {
	case final.IsLive() == wasLive:
	case wasLive:
		h.LivePeriods[last].End = final.Stamp
	case len(h.LivePeriods) == maxLivePeriodCount:
		// The absence then counts as attended.
		h.LivePeriods[last].End = class.MaxStamp
	default:
		h.LivePeriods = append(h.LivePeriods, interval{Start: final.Stamp, End: class.MaxStamp})
	}
}

// measureAttended returns the part of visit that counts as attended.
func (h *lifecycleHistory) measureAttended(visit interval) (attended time.Duration) {
	if !h.CountsLiveOnly {
		return visit.End.Sub(visit.Start)
	}
	for _, period := range h.LivePeriods {
		attended += max(min(visit.End, period.End).Sub(max(visit.Start, period.Start)), 0)
	}
	return attended
}
