package floor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// attendancePageLength keeps the work of one read, on the goroutine of all groups, near a millisecond.
const attendancePageLength = 1000

// StudentRecord is one student's row of an attendance report.
type StudentRecord struct {
	_    struct{} `cbor:",toarray"`
	User class.UserID
	Name string
	// JoinedAt and LeftAt enclose the visits. They are 0 if none is recorded.
	JoinedAt, LeftAt timeline.ClassTime
	Attended         time.Duration
	// Choices is in the order of the quizzes. It can be shorter than their list.
	Choices       []class.Choice
	QuestionCount uint32
}

// AttendancePage is a part of a class's attendance report. Students keep their position in the report, so
// pages that are read at different times hold each student once.
type AttendancePage struct {
	PageCount uint32 `cbor:"1,keyasint"`
	// Quizzes, in the first page, omits a quiz that can still be answered.
	Quizzes  []QuizRecord    `cbor:"2,keyasint,omitempty"`
	Students []StudentRecord `cbor:"3,keyasint,omitempty"`
	// IsEndUnstamped is set from the commit of the class's end to its final stamp, at which the visits end.
	IsEndUnstamped bool `cbor:"4,keyasint,omitempty"`
	// Gaps and Outages are in the first page.
	Gaps    []Gap    `cbor:"5,keyasint,omitempty"`
	Outages []Outage `cbor:"6,keyasint,omitempty"`
	// DatedPeriods is in every page.
	DatedPeriods []DatedPeriod `cbor:"7,keyasint,omitempty"`
	// UnverifiedAnswers belong to Students. A StudentRecord is stored as an array of fixed length, so it cannot hold them.
	UnverifiedAnswers []UnverifiedAnswer `cbor:"200,keyasint,omitempty"`
}

// UnverifiedAnswer names an answer that got class.RefusalAnswerUnverified.
type UnverifiedAnswer struct {
	User   class.UserID     `cbor:"1,keyasint"`
	QuizID class.EventIndex `cbor:"2,keyasint"`
}

// enrollStudent gives student a row in the attendance report.
func (c *classState) enrollStudent(student *member) {
	if student.Row == 0 {
		c.students = append(c.students, student)
		student.Row = len(c.students)
	}
}

// applyAttendanceRequest carries out a node's request, and reports whether it was one about attendance.
func (c *classState) applyAttendanceRequest(call *routedCommand, output Output) bool {
	answer := class.Answer{Outcome: class.OutcomeAccepted}
	switch call.Command.Request.Kind {
	case class.RequestRecordAttendance:
		if !c.isArchived && call.Command.Visits != nil {
			c.recordVisits(call)
		}
	case class.RequestReadAttendance:
		// Only logs of format version 2 have it. FileRead replaces it.
	case class.RequestDeleteAttendance:
		answer = c.deleteContent(&call.Command, output)
	default:
		return false
	}
	call.sendAnswer(output, answer)
	return true
}

func (c *classState) getAttendancePageCount() int { return len(c.students)/attendancePageLength + 1 }

// readAttendancePage returns an encoded AttendancePage, or nil if there is none with pageIndex.
func (c *classState) readAttendancePage(pageIndex int) []byte {
	if pageIndex >= c.getAttendancePageCount() {
		return nil
	}
	quizzes := c.quizzes
	if c.head.Prompts.Quiz.IsInProgress() && !c.head.Ended {
		quizzes = quizzes[:len(quizzes)-1]
	}
	page := AttendancePage{PageCount: uint32(c.getAttendancePageCount()), IsEndUnstamped: c.head.Ended && !c.final.Ended}
	if pageIndex == 0 {
		page.Quizzes, page.Gaps, page.Outages = quizzes, c.listGaps(), slices.Concat(c.getOutageHistory().Outages, c.listCoreSilences())
	}
	page.DatedPeriods = c.lifecycle.DatedPeriods
	first, taught := pageIndex*attendancePageLength, c.listTaughtPeriods()
	for _, student := range c.students[first:min(first+attendancePageLength, len(c.students))] {
		record := StudentRecord{
			User: student.User, Name: student.Name, QuestionCount: student.QuestionCount,
			Choices: student.Choices[:min(len(student.Choices), len(quizzes))],
		}
		c.summarizeVisits(&student.Visits, taught, &record)
		page.Students = append(page.Students, record)
		for _, id := range student.UnverifiedQuizzes {
			page.UnverifiedAnswers = append(page.UnverifiedAnswers, UnverifiedAnswer{User: student.User, QuizID: id})
		}
	}
	return EncodeBody(&page)
}

// restoreReferences rebuilds students, and checks what the quizzes, questions and visits refer to.
func (c *classState) restoreReferences() error {
	for _, restored := range c.members {
		if restored.Row != 0 {
			c.students = append(c.students, restored)
		}
	}
	slices.SortFunc(c.students, func(a, b *member) int { return cmp.Compare(a.Row, b.Row) })
	for index, student := range c.students {
		hasUnknownRecorder := slices.ContainsFunc(
			student.Visits.Open,
			func(v openVisit) bool { return uint(v.RecorderIndex) >= uint(len(c.recorders)) },
		)
		if student.Row != index+1 || len(student.Choices) > len(c.quizzes) || hasUnknownRecorder {
			return fmt.Errorf("student %q has an invalid row, answer or visit", student.User)
		}
	}
	if slices.ContainsFunc(c.questions, func(waiting waitingQuestion) bool { return c.members[waiting.User] == nil }) {
		return errors.New("the author of a question is not a member")
	}
	if id := c.head.Prompts.Quiz.ID; id != 0 && (len(c.quizzes) == 0 || c.quizzes[len(c.quizzes)-1].ID != id) {
		return fmt.Errorf("quiz %d has no record", id)
	}
	return nil
}
