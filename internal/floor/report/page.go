// Package report is the stored and transferred form of a class's attendance report: pages of students with their times, their quiz
// answers and their question counts. A shard encodes the pages, and a gateway decodes and joins them.
package report

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// PageLength is the number of students in a full page.
const PageLength = 1000

// StudentRecord is one student's row of an attendance report.
type StudentRecord struct {
	_    struct{} `cbor:",toarray"`
	User class.UserID
	Name string
	// JoinedAt and LeftAt enclose the visits. They are 0 if none is recorded.
	JoinedAt, LeftAt timeline.ClassTime
	Attended         time.Duration
	// Choices is in the order of the quizzes. It can be shorter than their list.
	Choices       quizzes.Choices
	QuestionCount uint32
}

// Page is a part of a class's attendance report. Students keep their position in the report, so
// pages that are read at different times hold each student once.
type Page struct {
	PageCount uint32 `cbor:"1,keyasint"`
	// Quizzes, in the first page, omits a quiz that can still be answered.
	Quizzes  []quizzes.Record `cbor:"2,keyasint,omitempty"`
	Students []StudentRecord  `cbor:"3,keyasint,omitempty"`
	// IsEndUnstamped is set from the commit of the class's end to its final stamp, at which the visits end.
	IsEndUnstamped bool `cbor:"4,keyasint,omitempty"`
	// Gaps and Outages are in the first page.
	Gaps    []attendance.Gap      `cbor:"5,keyasint,omitempty"`
	Outages []availability.Outage `cbor:"6,keyasint,omitempty"`
	// DatedPeriods is in every page.
	DatedPeriods []attendance.DatedPeriod `cbor:"7,keyasint,omitempty"`
	// LateAnswers belong to Students. A StudentRecord is stored as an array of fixed length, so it cannot hold them.
	LateAnswers []LateAnswer `cbor:"200,keyasint,omitempty"`
	// UncertainTimes belong to Students likewise.
	UncertainTimes []UncertainTime `cbor:"540,keyasint,omitempty"`
}

// HasVisits reports whether any of Students has a recorded visit.
func (p *Page) HasVisits() bool {
	return slices.ContainsFunc(p.Students, func(student StudentRecord) bool { return student.JoinedAt != 0 })
}

// LateAnswer is an answer that was committed after its quiz's reveal, and that the teacher has not accepted.
type LateAnswer struct {
	User   class.UserID     `cbor:"1,keyasint"`
	QuizID class.EventIndex `cbor:"2,keyasint"`
	// Choice is 0 for an answer from before disk format 9.
	Choice class.Choice `cbor:"540,keyasint,omitempty"`
}

// UncertainTime holds a result of attendance.Register.MeasureUncertainTime that is not 0.
type UncertainTime struct {
	_        struct{} `cbor:",toarray"`
	User     class.UserID
	Duration time.Duration
}

// DecodePage applies the page's DatedPeriods, and moves its Outages into its Gaps. The class was created at startUnixSeconds,
// which its shard does not know.
func DecodePage(data []byte, startUnixSeconds uint32) (page Page, err error) {
	if err := replicated.Decode(data, &page); err != nil {
		return page, err
	}
	correctTime := func(classTime timeline.ClassTime) timeline.ClassTime {
		return attendance.CorrectTime(classTime, page.DatedPeriods, startUnixSeconds)
	}
	convertSeconds := func(unixSeconds uint32) timeline.ClassTime {
		return timeline.ClassOrigin.Add(time.Duration(max(unixSeconds, startUnixSeconds)-startUnixSeconds) * time.Second)
	}
	for index := range page.Students {
		student := &page.Students[index]
		student.JoinedAt = correctTime(student.JoinedAt)
		student.LeftAt = max(correctTime(student.LeftAt), student.JoinedAt)
	}
	for index, gap := range page.Gaps {
		page.Gaps[index] = attendance.Gap{Start: correctTime(gap.Start), End: correctTime(gap.End)}
	}
	for _, outage := range page.Outages {
		gap := attendance.Gap{Start: convertSeconds(outage.StartUnixSeconds), End: convertSeconds(outage.EndUnixSeconds)}
		if outage.StartUnixSeconds != 0 || gap.End.Sub(gap.Start) > attendance.VisitCheckpointInterval {
			page.Gaps = append(page.Gaps, gap)
		}
	}
	page.Gaps, page.Outages, page.DatedPeriods = attendance.MergeGaps(page.Gaps), nil, nil
	return page, nil
}
