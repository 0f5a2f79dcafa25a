package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// LifecycleReport answers class.RequestReadLifecycle. It includes the events that have no final stamp yet.
type LifecycleReport struct {
	Lifecycle class.Lifecycle `cbor:"1,keyasint"`
	// Teacher is the user whose name is Lifecycle.TeacherName.
	Teacher  class.UserID `cbor:"2,keyasint,omitempty"`
	HasEnded bool         `cbor:"3,keyasint,omitempty"`
	// UnixSeconds is the wall clock of the shard's leader.
	UnixSeconds uint32 `cbor:"4,keyasint,omitempty"`
	// RecoveryUnixSeconds changes with each outage.
	RecoveryUnixSeconds uint32 `cbor:"80,keyasint,omitempty"`
	// Index is that of the newest event. The events through FinalIndex have final stamps.
	Index      class.EventIndex `cbor:"81,keyasint,omitempty"`
	FinalIndex class.EventIndex `cbor:"82,keyasint,omitempty"`
	// NeedsCore is set while an event waits for a stamp, or the class has a teacher, a slot or a quiz that can time out.
	NeedsCore bool `cbor:"83,keyasint,omitempty"`
	// IsArchived is set once the class has only files, so that its attendance is final. AuditCount is the number of its audit records.
	IsArchived bool   `cbor:"311,keyasint,omitempty"`
	AuditCount uint32 `cbor:"312,keyasint,omitempty"`
	// KeepsEvents is set while an ended class keeps its events for the recorders.
	KeepsEvents bool `cbor:"700,keyasint,omitempty"`
	// DepartureUnixSeconds is UnixSeconds at Lifecycle.DepartureIndex, or 0 if that preceded disk format 9.
	DepartureUnixSeconds uint32 `cbor:"623,keyasint,omitempty"`
	// ErasureCutoff is set before the start of the class.
	ErasureCutoff ErasureCutoff `cbor:"720,keyasint,omitzero"`
	// IsDeleted is Result.IsDeleted, which a client copies here.
	IsDeleted bool `cbor:"-"`
}

func (c *classState) readLifecycle() LifecycleReport {
	report := LifecycleReport{
		Lifecycle: c.head.Lifecycle, Teacher: c.teacher, HasEnded: c.head.Ended, UnixSeconds: c.shard.conditions.UnixSeconds,
		RecoveryUnixSeconds: c.tracker.GetRecoveryUnixSeconds(), Index: c.head.Index, FinalIndex: c.final.Index,
		NeedsCore: c.needsCore(), KeepsEvents: c.keepsEvents,
		DepartureUnixSeconds: c.devices.DepartureUnixSeconds,
	}
	if c.state.HasRules(replicated.RulesOfFormat8) {
		report.IsArchived, report.AuditCount = c.isArchived, c.auditCount
	}
	if c.isBeforeStart() && c.state.HasRules(replicated.RulesOfFormat9) {
		report.ErasureCutoff = ErasureCutoff{Generation: c.state.GetGeneration(), VisitsThrough: c.register.GetNewestThrough()}
	}
	return report
}

func (c *classState) needsCore() bool {
	hasTakenSlot := slices.ContainsFunc(c.head.Stage[:], func(slot class.SlotState) bool { return slot.User != "" })
	return !c.head.Ended && (len(c.unstamped) > 0 || c.head.Lifecycle.HasTeacher || hasTakenSlot || c.head.Prompts.Quiz.IsInProgress())
}

// scheduleStart makes a class that has not started wait for class.RequestStart.
func (c *classState) scheduleStart(output Output) {
	if lifecycle := &c.head.Lifecycle; !lifecycle.NeedsStart && !lifecycle.HasStarted {
		c.appendEvent(class.Event{Kind: class.EventSchedule}, nil, output)
	}
}
