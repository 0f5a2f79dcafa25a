package reports

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// renderReport returns the JSON of a class without a time of creation, followed by the name and the content of its CSV file.
func renderReport(page *report.Page) string {
	report, response := newAttendance(directory.ClassRecord{Name: "lost-5"}, page), httptest.NewRecorder()
	csvReply{described: report.Class, writeCSV: report.WriteCSV, separator: ','}.WriteReply(response)
	return string(requireValue(json.Marshal(report))) + response.Header().Get("Content-Disposition") + response.Body.String()
}

func TestReportListsALateAnswerWithoutAScore(t *testing.T) {
	text := renderReport(&report.Page{
		Quizzes:     []quizzes.Record{{ID: 4, Correct: 1}, {ID: 7, Correct: 1}},
		Students:    []report.StudentRecord{{User: "a"}, {User: "b"}, {User: "c"}},
		LateAnswers: []report.LateAnswer{{User: "b", QuizID: 7}, {User: "c", QuizID: 7, Choice: 2}},
	})
	for _, expected := range []string{
		`"late_quizzes":[7],"late_texts":["B"],"score":0`,
		"a,,,,0,0,0,2,,\r\n", "b,,,,0,0,0,2,,LATE\r\n", "c,,,,0,0,0,2,,LATE: B\r\n",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report is %q, expected it to contain %q", text, expected)
		}
	}
}

func TestReportMarksAnUncertainTime(t *testing.T) {
	text := renderReport(&report.Page{
		Students:       []report.StudentRecord{{User: "a"}, {User: "b"}},
		UncertainTimes: []report.UncertainTime{{User: "b", Duration: 7 * time.Second}},
	})
	for _, expected := range []string{`"uncertain_seconds":7`, ",Seconds uncertain\r\n", "a,,,,0,0,0,0,0\r\n", "b,,,,0,0,0,0,7\r\n"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report is %q, expected it to contain %q", text, expected)
		}
	}
}

func TestReportOmitsUnknownDates(t *testing.T) {
	start, end := timeline.ClassOrigin, timeline.ClassOrigin.Add(time.Minute)
	text := renderReport(&report.Page{
		Students: []report.StudentRecord{{User: "a", JoinedAt: start, LeftAt: end, Attended: time.Minute}},
		Gaps:     []attendance.Gap{{Start: start, End: end}},
	})
	if strings.Contains(text, "-01-01") || !strings.Contains(text, "a,,,,60,") || !strings.Contains(text, "visits may be missing)") {
		t.Errorf("the report is %q, expected the time attended and the gap, but no date", text)
	}
}

func TestReportWithoutVisitsIsIncompleteIfItsClassMayPrecedeAttendance(t *testing.T) {
	visitor := report.StudentRecord{User: "a", JoinedAt: timeline.ClassOrigin}
	for name, test := range map[string]struct {
		creator      floor.Actor
		students     []report.StudentRecord
		isIncomplete bool
	}{
		"format 1":                     {isIncomplete: true},
		"format 1 with a later answer": {students: []report.StudentRecord{{User: "a"}}, isIncomplete: true},
		"format 2 with a visit":        {students: []report.StudentRecord{visitor}},
		"format 3 without students":    {creator: floor.Actor{User: "teacher", Role: "teacher"}},
	} {
		record := directory.ClassRecord{Route: link.ClassRoute{Cores: link.Cores{1}}, Creator: test.creator, Ended: true}
		actual := newAttendance(record, &report.Page{Students: test.students})
		var file strings.Builder
		if err := actual.WriteCSV(&file, ','); err != nil || actual.IsIncomplete != test.isIncomplete ||
			strings.Contains(file.String(), "UNVERIFIED") != test.isIncomplete {
			t.Errorf("%s: is_incomplete = %t with the file %q, expected %t: %v", name, actual.IsIncomplete, &file, test.isIncomplete, err)
		}
	}
}

// distantDirectory serves a report of pageCount pages, each after roundTrip.
type distantDirectory struct {
	store.Directory
	pageCount uint32
	roundTrip time.Duration
}

func (d distantDirectory) ReadFile(_ context.Context, _ link.ClassRoute, file floor.FileID) ([]byte, error) {
	time.Sleep(d.roundTrip)
	students := []report.StudentRecord{{QuestionCount: uint32(file - floor.FirstAttendanceFile)}}
	return floor.EncodeBody(report.Page{PageCount: d.pageCount, Students: students}), nil
}

func TestAttendancePagesAreReadConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		distant := distantDirectory{pageCount: 251, roundTrip: 140 * time.Millisecond}
		s, start := New(gatewaytest.NewStore(distant), nil, ""), time.Now()
		merged := report.Page{PageCount: distant.pageCount, Students: make([]report.StudentRecord, 1)}
		err := s.appendLaterPages(t.Context(), directory.ClassRecord{}, &merged)
		if elapsed := time.Since(start); err != nil || elapsed > 2*time.Second || len(merged.Students) != int(distant.pageCount) {
			t.Fatalf("read %d pages in %v with error %v, expected %d within 2 s", len(merged.Students), elapsed, err, distant.pageCount)
		}
		for index, student := range merged.Students {
			if student.QuestionCount != uint32(index) {
				t.Fatalf("student %d is from page %d", index, student.QuestionCount)
			}
		}
	})
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
