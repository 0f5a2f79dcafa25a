package floor

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// maxLivePeriodCount bounds the memory of a class whose teacher reconnects very often.
const maxLivePeriodCount = 1024

// maxEndStampDelay covers a claim of an epoch, and the error of lifecycleHistory.EstimatedEnd.
const maxEndStampDelay = 3 * time.Second

// LifecycleReport answers class.RequestReadLifecycle. It includes the events that have no final stamp yet.
type LifecycleReport struct {
	Lifecycle class.Lifecycle `cbor:"1,keyasint"`
	// Teacher is the user whose name is Lifecycle.TeacherName.
	Teacher  class.UserID `cbor:"2,keyasint,omitempty"`
	HasEnded bool         `cbor:"3,keyasint,omitempty"`
	// UnixSeconds is the wall clock of the shard's leader.
	UnixSeconds uint32 `cbor:"4,keyasint,omitempty"`
	// RecoveryUnixSeconds changes with each Outage.
	RecoveryUnixSeconds uint32 `cbor:"80,keyasint,omitempty"`
	// Index is that of the newest event. The events through FinalIndex have final stamps.
	Index      class.EventIndex `cbor:"81,keyasint,omitempty"`
	FinalIndex class.EventIndex `cbor:"82,keyasint,omitempty"`
	// NeedsCore is set while an event waits for a stamp, or the class has a teacher, a slot or a quiz that can time out.
	NeedsCore bool `cbor:"83,keyasint,omitempty"`
}

// lifecycleHistory is what floor control keeps of a class's lifecycle beside class.State.
type lifecycleHistory struct {
	Teacher class.UserID `cbor:"1,keyasint,omitempty"`
	// LivePeriods is in ascending order. The last ends at class.MaxStamp while the class is live.
	LivePeriods []interval `cbor:"2,keyasint,omitempty"`
	// CountsLiveOnly is that of the class's first VisitReport. A class from disk formats 1 and 2 lacks the events that say when it
	// was live, so all of its visits count.
	CountsLiveOnly bool          `cbor:"3,keyasint,omitempty"`
	Outages        outageHistory `cbor:"4,keyasint,omitzero"`
	// ReportsResumedAt ends the last period without any VisitReport, in which a recorder's silence proves nothing.
	ReportsResumedAt timeline.ClassTime `cbor:"5,keyasint,omitempty"`
	// EstimatedEnd is the class time at which the end was committed, or 0.
	EstimatedEnd timeline.ClassTime `cbor:"6,keyasint,omitempty"`
	// Nodes is in ascending order of ID.
	Nodes []nodeCoverage `cbor:"7,keyasint,omitempty"`
	// TeacherPeriods is the union of the cores' periods of TeacherNode. Those before FirstThrough are not known.
	TeacherPeriods []interval         `cbor:"8,keyasint,omitempty"`
	FirstThrough   timeline.ClassTime `cbor:"9,keyasint,omitempty"`
	// AnswersThrough is in the order of classState.recorders. The log has decided the answers that reached each before that time.
	AnswersThrough []timeline.ClassTime `cbor:"10,keyasint,omitempty"`
	// ReportEpoch is that of the newest VisitReport. The first RetiredCount recorders are from earlier log epochs.
	ReportEpoch  link.LogEpoch `cbor:"11,keyasint,omitempty"`
	RetiredCount int           `cbor:"12,keyasint,omitempty"`
	// RolledBackAt starts a Gap that has no end yet, or is 0.
	RolledBackAt timeline.ClassTime `cbor:"13,keyasint,omitempty"`
	// RelayedTeacherPeriods is for relays what TeacherPeriods is for cores.
	RelayedTeacherPeriods []interval `cbor:"14,keyasint,omitempty"`
	// DatedPeriods is in the order of the log.
	DatedPeriods    []DatedPeriod    `cbor:"15,keyasint,omitempty"`
	IdleRemovals    []idleRemoval    `cbor:"16,keyasint,omitempty"`
	Cores           coreHistory      `cbor:"17,keyasint,omitzero"`
	DelayedRemovals []delayedRemoval `cbor:"18,keyasint,omitempty"`
}

func (c *classState) readLifecycle() LifecycleReport {
	return LifecycleReport{
		Lifecycle: c.head.Lifecycle, Teacher: c.lifecycle.Teacher, HasEnded: c.head.Ended, UnixSeconds: c.shard.conditions.UnixSeconds,
		RecoveryUnixSeconds: c.lifecycle.Outages.RecoveryUnixSeconds, Index: c.head.Index, FinalIndex: c.final.Index,
		NeedsCore: c.needsCore(),
	}
}

func (c *classState) needsCore() bool {
	hasTakenSlot := slices.ContainsFunc(c.head.Stage[:], func(slot class.SlotState) bool { return slot.User != "" })
	return !c.head.Ended && (len(c.unstamped) > 0 || c.head.Lifecycle.HasTeacher || hasTakenSlot || c.head.Prompts.Quiz.IsInProgress())
}

// recordTeacher takes each new event.
func (h *lifecycleHistory) recordTeacher(event *class.Event) {
	if event.Kind == class.EventEpoch && event.User != "" {
		h.Teacher = event.User
	}
}

// recordLiveness follows each event with a final stamp.
func (c *classState) recordLiveness() {
	h, final := &c.lifecycle, &c.final
	last := len(h.LivePeriods) - 1
	wasLive := last >= 0 && h.LivePeriods[last].End == class.MaxStamp
	switch {
	case final.IsLive() == wasLive:
	case wasLive:
		h.LivePeriods[last].End = final.Stamp
	case len(h.LivePeriods) == maxLivePeriodCount:
		// The absence then counts as attended.
		c.recordGap(Gap{Start: h.LivePeriods[last].Start, End: final.Stamp})
		h.LivePeriods[last].End = class.MaxStamp
	default:
		h.LivePeriods = append(h.LivePeriods, interval{Start: final.Stamp, End: class.MaxStamp})
	}
}

// estimateEnd takes the class time that the entry being applied carries. A delay of the entry makes the estimate too early.
func (c *classState) estimateEnd(classTime timeline.ClassTime) {
	h := &c.lifecycle
	if !c.head.Ended || h.Outages.AvailableUnixSeconds == 0 {
		return
	}
	elapsed := time.Duration(int64(c.shard.conditions.UnixSeconds)-int64(h.Outages.AvailableUnixSeconds)) * time.Second
	h.EstimatedEnd = max(cmp.Or(h.EstimatedEnd, c.getNewestThrough()), classTime.Add(-elapsed))
}

// getEndTime returns when the visits end, or class.MaxStamp if that is not known. The end's stamp is late if no core was running.
func (c *classState) getEndTime() timeline.ClassTime {
	stamp := class.MaxStamp
	if c.final.Ended {
		stamp = c.final.Stamp
	}
	if estimate := c.lifecycle.EstimatedEnd; estimate != 0 && stamp.Sub(estimate) > maxEndStampDelay {
		return estimate
	}
	return stamp
}

// backdateLiveness makes the current live period begin no later than start.
func (h *lifecycleHistory) backdateLiveness(start timeline.ClassTime) {
	h.LivePeriods = addInterval(h.LivePeriods, interval{Start: start, End: class.MaxStamp})
}
