// Package attendance records which students have attended a class, and for how long.
//
// A visit is the time for which one connection of a student takes the class's media from one node. A recorder is the relay worker, core
// or gateway that reports such visits, in a sequence of VisitReports. Recorders die and get cut off, so the Register also finds the gaps
// in which visits may be missing, and knows through which time each recorder has forwarded its students' quiz answers.
package attendance

import (
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

const (
	// VisitCheckpointInterval is the longest time between two reports of a recorder that has visits.
	VisitCheckpointInterval = availability.ReportInterval
	// MaxReportDelay is the age from which a recorder's next report is overdue.
	MaxReportDelay = availability.MaxReportDelay
	// maxCheckpointAge is the age of its last report up to which a recorder counts as alive at the end of the class.
	maxCheckpointAge = VisitCheckpointInterval + 2*time.Second
	// maxFailoverGap is how long the visit of a silent recorder keeps a hand raised.
	maxFailoverGap = time.Minute
	// MaxIntervalCount bounds the memory of a student who reconnects often.
	MaxIntervalCount = 64
	// MaxLivePeriodCount bounds the memory of a class whose teacher reconnects very often.
	MaxLivePeriodCount = 1024
)

// Student is what the register remembers of one member.
type Student struct {
	// Row is the student's position in the attendance report, from 1, or 0 for a member who is not in it.
	Row    int
	Visits VisitHistory
	// VisitSession is the newest session that has had a visit other than over WHEP.
	VisitSession uint64
}

func cloneStudent(student Student) Student {
	student.Visits.Open, student.Visits.Intervals = slices.Clone(student.Visits.Open), slices.Clone(student.Visits.Intervals)
	return student
}

// View reads the students. A copy is a read-only view if it is made as roster.Roster.Freeze describes.
type View struct{ students roster.Column[Student] }

// GetStudent returns the record of member. The caller must not change its slices.
func (v *View) GetStudent(member roster.Index) Student { return v.students.Get(member) }

// Register holds the attendance of one class.
type Register struct {
	View
	state   *replicated.Class
	tracker *availability.Tracker
	// rows holds the students in order of Student.Row. It is only appended to.
	rows      []roster.Index
	recorders []Recorder
	// visitors is in the order of recorders.
	visitors []visitorList
	// gaps is the union of the reported Gaps.
	gaps     []Interval
	liveness Liveness
	history  History
}

// Snapshot is the stored form of a Register, without its students.
type Snapshot struct {
	Recorders []Recorder
	Gaps      []Interval
	Liveness  Liveness
	History   History
}

// New returns a register without students. snapshot is zero for a new class.
func New(state *replicated.Class, members *roster.Roster, tracker *availability.Tracker, snapshot *Snapshot) *Register {
	if len(snapshot.Recorders) > 0 {
		tracker.MarkReported()
	}
	return &Register{
		View: View{students: roster.NewColumn(members, cloneStudent)}, state: state, tracker: tracker,
		recorders: snapshot.Recorders, visitors: make([]visitorList, len(snapshot.Recorders)),
		gaps: snapshot.Gaps, liveness: snapshot.Liveness, history: snapshot.History,
	}
}

// TakeSnapshot returns a Snapshot that is valid until the register's next change.
func (a *Register) TakeSnapshot() Snapshot {
	return Snapshot{Recorders: a.recorders, Gaps: a.gaps, Liveness: a.liveness, History: a.history}
}

// RestoreStudent sets the record of member from a snapshot.
func (a *Register) RestoreStudent(member roster.Index, student Student) error {
	for _, visit := range student.Visits.Open {
		if student.Row == 0 || uint(visit.RecorderIndex) >= uint(len(a.recorders)) {
			return fmt.Errorf("row %d has a visit at recorder %d of %d", student.Row, visit.RecorderIndex, len(a.recorders))
		}
		a.visitors[visit.RecorderIndex].addVisitor(member)
	}
	if student.Row != 0 {
		*a.students.Modify(member), a.rows = student, append(a.rows, member)
	}
	return nil
}

// FinishRestore follows the last RestoreStudent.
func (a *Register) FinishRestore() error {
	rows, isTaken := make([]roster.Index, len(a.rows)), make([]bool, len(a.rows))
	for _, member := range a.rows {
		row := a.students.Get(member).Row
		if row < 1 || row > len(rows) || isTaken[row-1] {
			return fmt.Errorf("row %d is repeated, or outside the %d rows", row, len(rows))
		}
		rows[row-1], isTaken[row-1] = member, true
	}
	a.rows = rows
	return nil
}

// EnrollStudent gives member a row in the attendance report, unless it has one.
func (a *Register) EnrollStudent(member roster.Index) {
	if a.students.Get(member).Row == 0 {
		a.rows = append(a.rows, member)
		a.students.Modify(member).Row = len(a.rows)
	}
}

// GetRows returns the students in the order of the attendance report. The elements never change, so any goroutine may read them.
func (a *Register) GetRows() []roster.Index { return slices.Clip(a.rows) }
