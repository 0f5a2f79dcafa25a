package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// retireRecorders precedes each report. A new log epoch may have dropped reports with the ends of visits, so no later report may
// extend the visits that are open in it.
func (c *classState) retireRecorders() {
	h, conditions := &c.lifecycle, c.shard.conditions
	if !conditions.HasRules(RulesOfFormat5) || h.ReportEpoch == conditions.LogEpoch {
		return
	}
	h.ReportEpoch = conditions.LogEpoch
	if h.FirstThrough != 0 {
		h.RetiredCount, h.RolledBackAt = len(c.recorders), c.getNewestThrough()
	}
}

// recordRollbackGap marks the time from the last report before a rollback to the first later one, which ends at through.
func (c *classState) recordRollbackGap(through timeline.ClassTime) {
	if h := &c.lifecycle; h.RolledBackAt != 0 && through > h.RolledBackAt {
		c.recordGap(Gap{Start: h.RolledBackAt, End: through})
		h.RolledBackAt = 0
	}
}

// getOrCreateRecorder returns the index of the recorder of call. A retired one is continued at a new index.
func (c *classState) getOrCreateRecorder(call *routedCommand) int {
	added := recorder{Origin: call.Origin, ID: call.Command.Session}
	for index, r := range slices.Backward(c.recorders) {
		if !r.hasSameSender(&added) {
			continue
		}
		if index >= c.lifecycle.RetiredCount {
			return index
		}
		added = r
		break
	}
	c.recorders = append(c.recorders, added)
	return len(c.recorders) - 1
}

func (r *recorder) hasSameSender(other *recorder) bool {
	return r.Origin == other.Origin && r.ID == other.ID
}

// hasLostMedia reports whether the node of r, which has not reported since, is known to have had no media MaxReportDelay later.
// While every core reports, or one that has the teacher, any node that gets media and cannot report causes unreported time.
func (h *lifecycleHistory) hasLostMedia(r *recorder) bool {
	dueAt := r.Through.Add(MaxReportDelay)
	return (containsTime(h.TeacherPeriods, dueAt) || h.haveCoresReported(dueAt)) &&
		!slices.ContainsFunc(h.Nodes, func(n nodeCoverage) bool { return containsTime(n.Unreported, dueAt) })
}

func (h *lifecycleHistory) haveCoresReported(classTime timeline.ClassTime) bool {
	cores := h.Outages.Cores.GetNodes()
	return len(cores) > 0 && !slices.ContainsFunc(cores, func(core link.NodeID) bool {
		index, isFound := h.findNode(core)
		return !isFound || !containsTime(h.Nodes[index].Reported, classTime)
	})
}

// findTeacherAfter returns the first time after classTime at which a core has reported the teacher, or class.MaxStamp.
func (h *lifecycleHistory) findTeacherAfter(classTime timeline.ClassTime) timeline.ClassTime {
	for _, period := range h.TeacherPeriods {
		if period.End > classTime {
			return max(period.Start, classTime+1)
		}
	}
	return class.MaxStamp
}

func (h *lifecycleHistory) isUnreported(node link.NodeID, classTime timeline.ClassTime) bool {
	index, isFound := h.findNode(node)
	return isFound && containsTime(h.Nodes[index].Unreported, classTime)
}

func containsTime(union []interval, classTime timeline.ClassTime) bool {
	return slices.ContainsFunc(union, func(part interval) bool { return part.Start <= classTime && classTime < part.End })
}
