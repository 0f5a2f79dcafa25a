package attendance

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file compares what other nodes have seen of a node with what the node has reported. The first node on a path from the
// teacher that cannot reach floor control has a parent that can, so no node serves students unnoticed.

const (
	// maxInterruption is a reconnection or a reload, across which periods count as one.
	maxInterruption = 3 * time.Second
	// maxCommitDelay is the time in which the log learns of a node's first students, or of the teacher's arrival or departure.
	maxCommitDelay = 5 * time.Second
)

// NodePeriod is a time in which Node may have passed the class on to students or other nodes, and so must report.
type NodePeriod struct {
	_ struct{} `cbor:",toarray"`
	// Node is TeacherNode for a time in which the teacher of a started class was connected to the reporting core.
	Node       link.NodeID
	Start, End timeline.ClassTime
}

// TeacherNode is no node's ID.
const TeacherNode link.NodeID = 0

// nodeCoverage holds two disjoint unions of intervals.
type nodeCoverage struct {
	Node link.NodeID `cbor:"1,keyasint"`
	// Reported has the time from the start of each of the node's processes to its last report.
	Reported []Interval `cbor:"2,keyasint,omitempty"`
	// Unreported is the rest of its NodePeriods.
	Unreported []Interval `cbor:"3,keyasint,omitempty"`
	IsGateway  bool       `cbor:"4,keyasint,omitempty"`
}

func (h *History) findNode(node link.NodeID) (int, bool) {
	return slices.BinarySearchFunc(h.Nodes, node, func(n nodeCoverage, node link.NodeID) int { return cmp.Compare(n.Node, node) })
}

func (h *History) getOrCreateCoverage(node link.NodeID) *nodeCoverage {
	index, isFound := h.findNode(node)
	if !isFound {
		h.Nodes = slices.Insert(h.Nodes, index, nodeCoverage{Node: node})
	}
	return &h.Nodes[index]
}

// recordCoverage applies a new report of a recorder on origin.
func (h *History) recordCoverage(origin link.NodeID, report *VisitReport) {
	h.FirstThrough = cmp.Or(h.FirstThrough, report.Through)
	own := h.getOrCreateCoverage(origin)
	own.Reported = addInterval(own.Reported, Interval{Start: report.getProcessStart(), End: report.Through})
	own.Unreported, own.IsGateway = subtractIntervals(own.Unreported, own.Reported), report.IsWHEP
	for _, period := range report.Periods {
		added := Interval{Start: period.Start, End: period.End}
		if period.Node != TeacherNode {
			seen := h.getOrCreateCoverage(period.Node)
			seen.Unreported = subtractIntervals(addBoundedInterval(seen.Unreported, added), seen.Reported)
		} else if !report.IsRelay {
			h.TeacherPeriods = addBoundedInterval(h.TeacherPeriods, added)
		}
	}
}

// getLastEnd returns the last time in union, or 0.
func getLastEnd(union []Interval) timeline.ClassTime {
	if len(union) == 0 {
		return 0
	}
	return union[len(union)-1].End
}

// hasCutOffNode reports whether a core or relay was seen after seenAfter, and has not reported through reportDueAt.
func (h *History) hasCutOffNode(seenAfter, reportDueAt timeline.ClassTime) bool {
	return slices.ContainsFunc(h.Nodes, func(n nodeCoverage) bool {
		hasReported := n.IsGateway || len(n.Reported) > 0 && n.Reported[len(n.Reported)-1].End >= reportDueAt
		return !hasReported && len(n.Unreported) > 0 && n.Unreported[0].Start < reportDueAt && getLastEnd(n.Unreported) > seenAfter
	})
}

func (h *History) haveCoresReportedPeriod(cores link.Cores, period Interval) bool {
	return !slices.ContainsFunc(cores.GetNodes(), func(core link.NodeID) bool {
		index, isFound := h.findNode(core)
		return !isFound || len(subtractIntervals([]Interval{period}, h.Nodes[index].Reported)) > 0
	})
}

// IsPeriodReported reports whether the class's cores, and every node that a parent has seen, have reported on all of period.
func (a *Register) IsPeriodReported(period Interval) bool {
	return a.history.haveCoresReportedPeriod(a.tracker.GetCores(), period) &&
		!slices.ContainsFunc(a.history.Nodes, func(n nodeCoverage) bool { return measureOverlap(n.Unreported, period) > 0 })
}

// IsAudienceReported reports whether every core has reported since the end of period, and every other node that may have served the
// class in it has reported on all of it.
func (a *Register) IsAudienceReported(period Interval) bool {
	cores := a.tracker.GetCores()
	for _, core := range cores.GetNodes() {
		if index, isFound := a.history.findNode(core); !isFound || getLastEnd(a.history.Nodes[index].Reported) < period.End {
			return false
		}
	}
	return !slices.ContainsFunc(a.history.Nodes, func(n nodeCoverage) bool {
		mayHaveServed := max(getLastEnd(n.Unreported), getLastEnd(n.Reported).Add(MaxReportDelay)) > period.Start
		return mayHaveServed && !slices.Contains(cores[:], n.Node) && len(subtractIntervals([]Interval{period}, n.Reported)) > 0
	})
}

// listUncoveredPeriods returns the times before end that a node has not reported, or for which the log is wrong about the teacher.
func (a *Register) listUncoveredPeriods(end timeline.ClassTime) (periods []Interval) {
	h, cores := &a.history, a.tracker.GetCores()
	future := []Interval{{Start: end, End: class.MaxStamp}}
	for _, n := range h.Nodes {
		unreported := subtractIntervals(n.Unreported, future)
		periods = appendLongPeriods(periods, unreported, MaxReportDelay)
		periods = appendLatePeriods(periods, n.selectOverdue(unreported), 0)
		periods = a.appendOutagePeriods(periods, unreported, end)
	}
	if !a.liveness.CountsLiveOnly || h.FirstThrough == 0 {
		return periods
	}
	present := subtractIntervals(subtractIntervals(h.TeacherPeriods, a.liveness.LivePeriods), future)
	periods = appendLatePeriods(appendLongPeriods(periods, present, VisitCheckpointInterval), present, maxCommitDelay)
	absent := subtractIntervals(subtractIntervals(a.liveness.LivePeriods, h.TeacherPeriods),
		addInterval(future, Interval{End: h.FirstThrough}))
	periods = appendLongPeriods(periods, absent, MaxReportDelay)
	for _, n := range h.Nodes {
		if slices.Contains(cores[:], n.Node) {
			absent = n.selectOverdue(absent)
		}
	}
	return appendLatePeriods(periods, absent, maxCommitDelay)
}

// appendOutagePeriods appends the overdue intervals of unreported that overlap the ReportInterval before the last recovery from an
// outage. A node that has died in an outage has lost the starts of visits, which MeasureUncertainTime cannot bound.
func (a *Register) appendOutagePeriods(dst, unreported []Interval, end timeline.ClassTime) []Interval {
	if !a.state.HasRules(replicated.RulesOfFormat9) {
		return dst
	}
	recoveredAt := a.GetMeasuredPeriod().Start
	outage := []Interval{{Start: recoveredAt.Add(-availability.ReportInterval), End: recoveredAt}}
	for _, part := range unreported {
		isOverdue := a.state.Head.Ended || end.Sub(part.Start) > MaxReportDelay
		if isOverdue && measureOverlap(outage, part) > availability.MaxEntryInterval {
			dst = append(dst, part)
		}
	}
	return dst
}

// selectOverdue removes from union the time after each process's last report in which the next was not yet overdue.
func (n *nodeCoverage) selectOverdue(union []Interval) []Interval {
	for _, reported := range n.Reported {
		union = subtractIntervals(union, []Interval{{Start: reported.End, End: reported.End.Add(MaxReportDelay)}})
	}
	return union
}

// appendLatePeriods appends the intervals of union that exceed maxCommitDelay, if together they do so by more than maxIgnored.
func appendLatePeriods(dst, union []Interval, maxIgnored time.Duration) []Interval {
	extended, total := dst, time.Duration(0)
	for _, part := range union {
		if excess := part.End.Sub(part.Start) - maxCommitDelay; excess > 0 {
			extended, total = append(extended, part), total+excess
		}
	}
	if total > maxIgnored {
		return extended
	}
	return dst
}

// appendLongPeriods joins the intervals of union across maxInterruption, and appends those that had more than maxIgnored of it.
func appendLongPeriods(dst, union []Interval, maxIgnored time.Duration) []Interval {
	first, total := 0, time.Duration(0)
	for index, part := range union {
		total += part.End.Sub(part.Start)
		if index+1 == len(union) || union[index+1].Start.Sub(part.End) > maxInterruption {
			if total > maxIgnored {
				dst = append(dst, Interval{Start: union[first].Start, End: part.End})
			}
			first, total = index+1, 0
		}
	}
	return dst
}
