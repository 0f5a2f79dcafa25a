package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// VisitCheckpointInterval is the longest time between two reports of a recorder that has visits.
	VisitCheckpointInterval = 10 * time.Second
	// maxCheckpointAge is the age of its last report up to which a recorder counts as alive at the end of the class.
	maxCheckpointAge = VisitCheckpointInterval + 2*time.Second
	// maxFailoverGap is how long the visit of a silent recorder keeps a hand raised.
	maxFailoverGap = time.Minute
	// maxIntervalCount bounds the memory of a student who reconnects often.
	maxIntervalCount = 64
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
	// QuizID is the newest quiz to which the recorder's node has an answer without a result, or 0. The first arrived at OldestAnswer.
	QuizID       class.EventIndex   `cbor:"7,keyasint,omitempty"`
	OldestAnswer timeline.ClassTime `cbor:"8,keyasint,omitempty"`
	// Step is the last forward step of the class clock since the previous report.
	Step *ClockStep `cbor:"9,keyasint,omitempty"`
	// UnixSeconds is Reply.UnixSeconds at Through, or 0 if that is not known.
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

// recorder is the position of one sender of VisitReports.
type recorder struct {
	_        struct{} `cbor:",toarray"`
	Origin   link.Address
	ID       uint64
	Sequence uint32
	Through  timeline.ClassTime
}

// openVisit is a visit whose end has not been reported, and never will be if its recorder has died.
type openVisit struct {
	_              struct{} `cbor:",toarray"`
	RecorderIndex  int
	Visit, Session uint64
	Start          timeline.ClassTime
	// ResumedAt is the start of the session's next visit after the recorder's Through, or an earlier time.
	ResumedAt timeline.ClassTime
}

type interval struct {
	_          struct{} `cbor:",toarray"`
	Start, End timeline.ClassTime
}

// visitHistory is one student's visits. Overlapping ones count once.
type visitHistory struct {
	Open []openVisit `cbor:"1,keyasint,omitempty"`
	// Intervals is the union of the ended visits, in ascending order.
	Intervals []interval `cbor:"2,keyasint,omitempty"`
	// Absence is the sum of measureAbsence over the gaps that were closed to keep Intervals within maxIntervalCount.
	Absence time.Duration `cbor:"3,keyasint,omitempty"`
	// Loss is the newest that no visit has followed, or nil.
	Loss *connectionLoss `cbor:"4,keyasint,omitempty"`
}

// recordVisits applies a report once.
func (c *classState) recordVisits(call *routedCommand) {
	command := &call.Command
	if len(c.recorders) == 0 {
		c.lifecycle.CountsLiveOnly = command.Visits.CountsLiveOnly
	}
	c.retireRecorders()
	index := c.getOrCreateRecorder(call)
	if command.Request.Sequence <= c.recorders[index].Sequence {
		return
	}
	previous := c.getNewestThrough()
	c.estimateEnd(command.Visits.Through)
	c.recorders[index].Sequence, c.recorders[index].Through = command.Request.Sequence, command.Visits.Through
	c.recordGap(command.Visits.Gap)
	if c.shard.conditions.HasRules(RulesOfFormat5) {
		c.lifecycle.recordCoverage(call.Origin.Node, command.Visits)
		c.recordAnswerProgress(index, command.Visits)
		c.confirmOutages(call.Origin.Node, command.Visits)
		c.recordRollbackGap(command.Visits.Through)
		c.recordObservedStep(command.Visits.Step)
	}
	if c.shard.conditions.HasRules(RulesOfFormat6) {
		c.recordDate(command.Visits)
		c.lifecycle.recordRelayedTeacher(command.Visits)
	}
	if command.Visits.Through.Sub(previous) > MaxReportDelay && c.shard.conditions.HasRules(RulesOfFormat4) {
		c.lifecycle.ReportsResumedAt = command.Visits.Through
	}
	for i := range command.Visits.Changes {
		change := &command.Visits.Changes[i]
		if !change.IsEnd {
			c.startVisit(index, change, command.Visits.IsWHEP)
		} else if student := c.members[change.User]; student != nil {
			c.endVisit(&student.Visits, index, change)
		}
	}
	c.lowerAbsentHands(previous, command.Visits.Through)
}

func (c *classState) getNewestThrough() (newest timeline.ClassTime) {
	for _, r := range c.recorders {
		newest = max(newest, r.Through)
	}
	return newest
}

// mayBePresent reports whether student has an open visit. A silent recorder may be only cut off, so its visit counts
// while its node gets media, and for some time if that is not known.
func (c *classState) mayBePresent(student *member, now timeline.ClassTime) bool {
	return slices.ContainsFunc(student.Visits.Open, func(visit openVisit) bool {
		r := &c.recorders[visit.RecorderIndex]
		if c.lifecycle.isUnreported(r.Origin.Node, now.Add(-MaxReportDelay)) {
			return true
		}
		reportedAt := r.Through
		if now.Sub(max(reportedAt, c.lifecycle.ReportsResumedAt)) > maxFailoverGap && c.shard.conditions.HasRules(RulesOfFormat4) {
			return false
		}
		if now.Sub(reportedAt) > MaxReportDelay && c.lifecycle.hasLostMedia(r) {
			return false
		}
		return visit.ResumedAt <= reportedAt || now.Sub(reportedAt) <= maxFailoverGap
	})
}

func (c *classState) startVisit(recorderIndex int, change *VisitChange, isWHEP bool) {
	student := c.admitMember(change.User, change.Name, link.RoleStudent)
	if student == nil {
		return
	}
	c.enrollStudent(student)
	// A student's first session has no older one to replace, and so costs a large class's snapshot nothing.
	hasEarlierVisit := len(student.Visits.Open)+len(student.Visits.Intervals) > 0
	if hasEarlierVisit && !isWHEP && c.shard.conditions.HasRules(RulesOfFormat4) {
		student.VisitSession = max(student.VisitSession, change.Session)
	}
	for i := range student.Visits.Open {
		if earlier := &student.Visits.Open[i]; earlier.Session == change.Session &&
			earlier.ResumedAt <= c.recorders[earlier.RecorderIndex].Through {
			earlier.ResumedAt = change.Time
		}
	}
	student.Visits.recordReconnection(change.Session, change.Time)
	student.Visits.Open = append(student.Visits.Open,
		openVisit{RecorderIndex: recorderIndex, Visit: change.Visit, Session: change.Session, Start: change.Time})
}

func (c *classState) endVisit(h *visitHistory, recorderIndex int, change *VisitChange) {
	index := slices.IndexFunc(h.Open, func(v openVisit) bool {
		return v.Visit == change.Visit && c.recorders[v.RecorderIndex].hasSameSender(&c.recorders[recorderIndex])
	})
	if index < 0 {
		return
	}
	h.Intervals = addInterval(h.Intervals, interval{Start: h.Open[index].Start, End: change.Time})
	if change.Session != 0 && c.shard.conditions.HasRules(RulesOfFormat7) {
		h.recordLoss(h.Open[index], change)
	}
	h.Open = slices.Delete(h.Open, index, index+1)
	if len(h.Intervals) > maxIntervalCount {
		c.closeShortestGap(h)
	}
}

// measureAbsence returns the time attended that a student would gain if gap, between two ended visits, were a visit.
func (c *classState) measureAbsence(h *visitHistory, gap interval) time.Duration {
	if !c.shard.conditions.HasRules(RulesOfFormat4) {
		return gap.End.Sub(gap.Start)
	}
	// Another device of the student may have stayed connected.
	var covered []interval
	for _, visit := range h.Open {
		through := c.recorders[visit.RecorderIndex].Through
		covered = addInterval(covered, interval{Start: max(visit.Start, gap.Start), End: min(through, gap.End)})
	}
	taught := c.listTaughtPeriods()
	absence := measureOverlap(taught, gap)
	for _, part := range covered {
		absence -= measureOverlap(taught, part)
	}
	return absence
}

func (c *classState) closeShortestGap(h *visitHistory) {
	getGap := func(index int) time.Duration { return h.Intervals[index].Start.Sub(h.Intervals[index-1].End) }
	shortest, end := 1, len(h.Intervals)
	if c.shard.conditions.HasRules(RulesOfFormat4) {
		// Reports that are still to come can cover the newer gaps.
		end /= 2
	}
	for index := 2; index < end; index++ {
		if getGap(index) < getGap(shortest) {
			shortest = index
		}
	}
	h.Absence += c.measureAbsence(h, interval{Start: h.Intervals[shortest-1].End, End: h.Intervals[shortest].Start})
	h.Intervals[shortest-1].End = h.Intervals[shortest].End
	h.Intervals = slices.Delete(h.Intervals, shortest, shortest+1)
}

// addInterval adds to a union of intervals in ascending order.
func addInterval(union []interval, added interval) []interval {
	added.End = max(added.Start, added.End)
	first := 0
	for first < len(union) && union[first].End < added.Start {
		first++
	}
	end := first
	for ; end < len(union) && union[end].Start <= added.End; end++ {
		added.Start, added.End = min(added.Start, union[end].Start), max(added.End, union[end].End)
	}
	return slices.Replace(union, first, end, added)
}

// summarizeVisits fills in the times of record from history. An open visit lasts to its recorder's last report or, if
// the session failed over or the class ended soon after that, until then.
func (c *classState) summarizeVisits(history *visitHistory, taught []interval, record *StudentRecord) {
	union, classEnd := slices.Clone(history.Intervals), c.getEndTime()
	// A recorder that outlives its last report by more has a Gap. Otherwise the student was offline.
	maxExtension := MaxReportDelay
	if !c.shard.conditions.HasRules(RulesOfFormat4) {
		maxExtension = maxFailoverGap
	}
	for _, visit := range history.Open {
		end := c.recorders[visit.RecorderIndex].Through
		if visit.ResumedAt > end && visit.ResumedAt.Sub(end) <= maxExtension {
			end = visit.ResumedAt
		} else if classEnd.Sub(end) <= maxCheckpointAge {
			end = classEnd
		}
		union = addInterval(union, interval{Start: visit.Start, End: end})
	}
	for _, attended := range union {
		if attended.Start < classEnd {
			record.JoinedAt, record.LeftAt = union[0].Start, min(attended.End, classEnd)
			record.Attended += measureOverlap(taught, interval{Start: attended.Start, End: record.LeftAt})
		}
	}
	record.Attended = max(record.Attended-history.Absence, 0)
}
