package attendance

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Recorder is the position of one sender of VisitReports.
type Recorder struct {
	_        struct{} `cbor:",toarray"`
	Origin   link.Address
	ID       uint64
	Sequence uint32
	Through  timeline.ClassTime
}

// GetNewestThrough returns the highest VisitReport.Through among the recorders' last reports.
func (a *Register) GetNewestThrough() (newest timeline.ClassTime) {
	for _, r := range a.recorders {
		newest = max(newest, r.Through)
	}
	return newest
}

// retireRecorders precedes each report. A new log epoch may have dropped reports with the ends of visits, so no later report may
// extend the visits that are open in it.
func (a *Register) retireRecorders() {
	h, conditions := &a.history, a.state.Conditions
	if !conditions.HasRules(replicated.RulesOfFormat5) || h.ReportEpoch == conditions.LogEpoch {
		return
	}
	h.ReportEpoch = conditions.LogEpoch
	if h.FirstThrough != 0 {
		h.RetiredCount, h.RolledBackAt = len(a.recorders), a.GetNewestThrough()
	}
}

// recordRollbackGap marks the time from the last report before a rollback to the first later one, which ends at through.
func (a *Register) recordRollbackGap(through timeline.ClassTime) {
	if h := &a.history; h.RolledBackAt != 0 && through > h.RolledBackAt {
		a.recordGap(Gap{Start: h.RolledBackAt, End: through})
		h.RolledBackAt = 0
	}
}

// getOrCreateRecorder returns the index of the recorder with the sender of added. A retired one is continued at a new index.
func (a *Register) getOrCreateRecorder(added Recorder) int {
	for index, r := range slices.Backward(a.recorders) {
		if !r.hasSameSender(&added) {
			continue
		}
		if index >= a.history.RetiredCount {
			return index
		}
		added = r
		break
	}
	a.recorders, a.visitors = append(a.recorders, added), append(a.visitors, visitorList{})
	return len(a.recorders) - 1
}

func (r *Recorder) hasSameSender(other *Recorder) bool {
	return r.Origin == other.Origin && r.ID == other.ID
}

// hasLostMedia reports whether the node of r, which has not reported since, is known to have had no media MaxReportDelay later.
// While every core reports, or one that has the teacher, any node that gets media and cannot report causes unreported time.
func (h *History) hasLostMedia(cores link.Cores, r *Recorder) bool {
	dueAt := r.Through.Add(MaxReportDelay)
	return (containsTime(h.TeacherPeriods, dueAt) || h.haveCoresReported(cores, dueAt)) &&
		!slices.ContainsFunc(h.Nodes, func(n nodeCoverage) bool { return containsTime(n.Unreported, dueAt) })
}

func (h *History) haveCoresReported(cores link.Cores, classTime timeline.ClassTime) bool {
	nodes := cores.GetNodes()
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(core link.NodeID) bool {
		index, isFound := h.findNode(core)
		return !isFound || !containsTime(h.Nodes[index].Reported, classTime)
	})
}

// findTeacherAfter returns the first time after classTime at which a core has reported the teacher, or class.MaxStamp.
func (h *History) findTeacherAfter(classTime timeline.ClassTime) timeline.ClassTime {
	for _, period := range h.TeacherPeriods {
		if period.End > classTime {
			return max(period.Start, classTime+1)
		}
	}
	return class.MaxStamp
}

func (h *History) isUnreported(node link.NodeID, classTime timeline.ClassTime) bool {
	index, isFound := h.findNode(node)
	return isFound && containsTime(h.Nodes[index].Unreported, classTime)
}
