package attendance

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// VisitChange is the start or the end of a visit: the time for which one connection of a student takes
// the class's media from one node.
type VisitChange struct {
	_ struct{} `cbor:",toarray"`
	// Visit is unique among the visits of one recorder.
	Visit uint64
	User  class.UserID
	Time  timeline.ClassTime
	IsEnd bool
	// Name is zero in an end. So is Session, unless the connection had fallen silent.
	Name    string
	Session uint64
}

// VisitReport continues the visits that one relay worker or core records for one class. The recorder sends a
// report only after the previous one is committed.
type VisitReport struct {
	Changes []VisitChange `cbor:"1,keyasint,omitempty"`
	// Through is the time up to which the recorder has reported every change.
	Through timeline.ClassTime `cbor:"2,keyasint"`
	// CountsLiveOnly is unset only in the logs of disk formats 1 and 2.
	CountsLiveOnly bool `cbor:"70,keyasint,omitempty"`
	// Gap is a period in which the recorder discarded visits or, in the logs of disk formats 3 and 4, could commit nothing.
	Gap Gap `cbor:"3,keyasint,omitzero"`
	// IsWHEP marks a gateway's report, whose sessions replace no other.
	IsWHEP bool `cbor:"4,keyasint,omitempty"`
	// StartSeconds is the class's age at the start of the recorder's process, or 0 if that precedes the class.
	StartSeconds uint32       `cbor:"5,keyasint,omitempty"`
	Periods      []NodePeriod `cbor:"6,keyasint,omitempty"`
	// QuizID, OldestAnswer and Step are set only in entries before disk format 10, for package legacy.
	// QuizID is the newest quiz to which the recorder's node has an answer without a result, or 0. The first arrived at OldestAnswer.
	QuizID       class.EventIndex   `cbor:"7,keyasint,omitempty"`
	OldestAnswer timeline.ClassTime `cbor:"8,keyasint,omitempty"`
	// Step is the last forward step of the class clock since the previous report.
	Step *ClockStep `cbor:"9,keyasint,omitempty"`
	// UnixSeconds is the replicas' wall time at Through, or 0 if that is not known.
	UnixSeconds uint32 `cbor:"10,keyasint,omitempty"`
	// IsRelay marks a relay's report, whose periods of TeacherNode come from heartbeats.
	IsRelay bool `cbor:"11,keyasint,omitempty"`
}

// getProcessStart returns the class time of StartSeconds, or 0.
func (r *VisitReport) getProcessStart() timeline.ClassTime {
	if r.StartSeconds == 0 {
		return 0
	}
	return timeline.ClassOrigin.Add(time.Duration(r.StartSeconds) * time.Second)
}

// ClockStep is the class time that a core's clock has skipped.
type ClockStep struct {
	_        struct{} `cbor:",toarray"`
	From, To timeline.ClassTime
}

// ApplyReport applies everything in report but its Changes, which the caller then passes to StartVisit and EndVisit with recorderIndex.
// sender has the report's sequence number. isNew is false for a repetition, which has no effect.
func (a *Register) ApplyReport(sender Recorder, report *VisitReport) (recorderIndex int, isNew bool) {
	if len(a.recorders) == 0 {
		a.liveness.CountsLiveOnly = report.CountsLiveOnly
		a.tracker.MarkReported()
	}
	a.retireRecorders()
	index := a.getOrCreateRecorder(Recorder{Origin: sender.Origin, ID: sender.ID})
	if sender.Sequence <= a.recorders[index].Sequence {
		return index, false
	}
	previous := a.GetNewestThrough()
	a.EstimateEnd(report.Through)
	a.recorders[index].Sequence, a.recorders[index].Through = sender.Sequence, report.Through
	a.recordGap(report.Gap)
	if a.state.HasRules(replicated.RulesOfFormat5) {
		a.history.recordCoverage(sender.Origin.Node, report)
		if !a.state.HasRules(replicated.RulesOfFormat10) {
			a.recordAnswerProgress(index, report)
		}
		a.tracker.ConfirmOutages(sender.Origin.Node, report.Through.Sub(report.getProcessStart()), report.StartSeconds == 0)
		a.recordRollbackGap(report.Through)
	}
	if a.state.HasRules(replicated.RulesOfFormat6) {
		a.recordDate(report)
		a.history.recordRelayedTeacher(report)
	}
	if report.Through.Sub(previous) > MaxReportDelay && a.state.HasRules(replicated.RulesOfFormat4) {
		a.history.ReportsResumedAt = report.Through
	}
	return index, true
}
