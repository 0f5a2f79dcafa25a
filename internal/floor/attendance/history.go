package attendance

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// maxEndStampDelay covers a claim of an epoch, and the error of History.EstimatedEnd.
const maxEndStampDelay = 3 * time.Second

// Liveness holds the times in which the class was live: it had started, and had a teacher.
type Liveness struct {
	// LivePeriods is in ascending order. The last ends at class.MaxStamp while the class is live.
	LivePeriods []Interval `cbor:"2,keyasint,omitempty"`
	// CountsLiveOnly is that of the class's first VisitReport. A class from disk formats 1 and 2 lacks the events that say when it
	// was live, so all of its visits count.
	CountsLiveOnly bool `cbor:"3,keyasint,omitempty"`
}

// History is what a Register knows about the reports as a whole: which nodes have reported on which times.
type History struct {
	// ReportsResumedAt ends the last period without any VisitReport, in which a recorder's silence proves nothing.
	ReportsResumedAt timeline.ClassTime `cbor:"5,keyasint,omitempty"`
	// EstimatedEnd is the class time at which the end was committed, or 0.
	EstimatedEnd timeline.ClassTime `cbor:"6,keyasint,omitempty"`
	// Nodes is in ascending order of ID.
	Nodes []nodeCoverage `cbor:"7,keyasint,omitempty"`
	// TeacherPeriods is the union of the cores' periods of TeacherNode. Those before FirstThrough are not known.
	TeacherPeriods []Interval         `cbor:"8,keyasint,omitempty"`
	FirstThrough   timeline.ClassTime `cbor:"9,keyasint,omitempty"`
	// AnswersThrough is in the order of Snapshot.Recorders. The log has decided the answers that reached each before that time.
	AnswersThrough []timeline.ClassTime `cbor:"10,keyasint,omitempty"`
	// ReportEpoch is that of the newest VisitReport. The first RetiredCount recorders are from earlier log epochs.
	ReportEpoch  link.LogEpoch `cbor:"11,keyasint,omitempty"`
	RetiredCount int           `cbor:"12,keyasint,omitempty"`
	// RolledBackAt starts a Gap that has no end yet, or is 0.
	RolledBackAt timeline.ClassTime `cbor:"13,keyasint,omitempty"`
	// RelayedTeacherPeriods is for relays what TeacherPeriods is for cores.
	RelayedTeacherPeriods []Interval `cbor:"14,keyasint,omitempty"`
	// DatedPeriods is in the order of the log.
	DatedPeriods []DatedPeriod `cbor:"15,keyasint,omitempty"`
}

// RecordLiveness follows each event with a final stamp.
func (a *Register) RecordLiveness() {
	final := &a.state.Final
	last := len(a.liveness.LivePeriods) - 1
	wasLive := last >= 0 && a.liveness.LivePeriods[last].End == class.MaxStamp
	switch {
	case final.IsLive() == wasLive:
	case wasLive:
		a.liveness.LivePeriods[last].End = final.Stamp
	case len(a.liveness.LivePeriods) == MaxLivePeriodCount:
		// The absence then counts as attended.
		a.recordGap(Gap{Start: a.liveness.LivePeriods[last].Start, End: final.Stamp})
		a.liveness.LivePeriods[last].End = class.MaxStamp
	default:
		a.liveness.LivePeriods = append(a.liveness.LivePeriods, Interval{Start: final.Stamp, End: class.MaxStamp})
	}
}

// BackdateLiveness makes the current live period begin no later than start.
func (a *Register) BackdateLiveness(start timeline.ClassTime) {
	a.liveness.LivePeriods = addInterval(a.liveness.LivePeriods, Interval{Start: start, End: class.MaxStamp})
}

// EstimateEnd takes the class time that the entry being applied carries. A delay of the entry makes the estimate too early.
func (a *Register) EstimateEnd(classTime timeline.ClassTime) {
	h := &a.history
	if !a.state.Head.Ended || a.tracker.GetAvailableUnixSeconds() == 0 {
		return
	}
	elapsed := time.Duration(int64(a.state.UnixSeconds)-int64(a.tracker.GetAvailableUnixSeconds())) * time.Second
	h.EstimatedEnd = max(cmp.Or(h.EstimatedEnd, a.GetNewestThrough()), classTime.Add(-elapsed))
}

// getEndTime returns when the visits end, or class.MaxStamp if that is not known. The end's stamp is late if no core was running.
func (a *Register) getEndTime() timeline.ClassTime {
	stamp := class.MaxStamp
	if a.state.Final.Ended {
		stamp = a.state.Final.Stamp
	}
	if estimate := a.history.EstimatedEnd; estimate != 0 && stamp.Sub(estimate) > maxEndStampDelay {
		return estimate
	}
	return stamp
}

// FindEndTime returns when the class has ended, or 0 if that is not known.
func (a *Register) FindEndTime() timeline.ClassTime {
	if end := a.getEndTime(); end != class.MaxStamp {
		return end
	}
	return 0
}
