package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// 2027-01-06 11:00:00 UTC.
const attendedStartUnixSeconds = 1799233200

// LookupClass knows two ended classes named "physics". The older one's report is deleted.
func (d *fakeDirectory) LookupClass(_ context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	if name != "physics" || id > 2 {
		return directory.ClassRecord{}, floorclient.ErrClassNotFound
	}
	if id == 0 {
		id = 2
	}
	return directory.ClassRecord{Name: name, Route: link.ClassRoute{ID: id, StartUnixSeconds: attendedStartUnixSeconds}, Ended: true}, nil
}

// ReadFile reveals a second quiz between its two pages.
func (d *fakeDirectory) ReadFile(_ context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error) {
	if route.ID == 1 {
		return nil, floorclient.ErrNoFile
	}
	return floor.EncodeBody([]report.Page{
		{
			PageCount: 2, Quizzes: []quizzes.Record{{
				ID: 7, Text: "2 + 2?", Options: []string{"3", "4"}, Correct: 2, Counts: [class.MaxOptionCount]uint32{0, 1},
			}},
			Gaps:     []attendance.Gap{{Start: timeline.ClassOrigin.Add(2 * time.Minute), End: timeline.ClassOrigin.Add(3 * time.Minute)}},
			Students: []report.StudentRecord{{User: "b", Name: "Бобур", QuestionCount: 1}},
		},
		{PageCount: 2, Students: []report.StudentRecord{{
			User: "a", Name: "=1+1", JoinedAt: timeline.ClassOrigin.Add(time.Minute), LeftAt: timeline.ClassOrigin.Add(time.Hour),
			Attended: 1999600 * time.Millisecond, Choices: []class.Choice{2, 1},
		}}},
	}[file-floor.FirstAttendanceFile]), nil
}

func (d *fakeDirectory) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	return nil, nil
}

func (d *fakeDirectory) DeleteClass(context.Context, directory.ClassRecord) error { return nil }

func TestAttendanceJoinsPagesAndScores(t *testing.T) {
	report, start := requireValue(newFixture(t).api.GetAttendance(t.Context(), "physics", 0)), time.Unix(attendedStartUnixSeconds, 0).UTC()
	expected := []api.StudentAttendance{
		{
			User: "a", Name: "=1+1", FirstJoined: start.Add(time.Minute), LastSeen: start.Add(time.Hour), AttendedSeconds: 2000,
			Answers: []int{2}, Score: 1, Marks: 1, Rank: 1,
		},
		{User: "b", Name: "Бобур", Answers: []int{0}, QuestionCount: 1, Rank: 2},
	}
	quizzes := []api.QuizSummary{{ID: 7, Text: "2 + 2?", Options: []string{"3", "4"}, Correct: 2, Counts: []uint32{0, 1}}}
	quizzes[0].QuizScoring = api.QuizScoring{Kind: "single", CorrectText: "B", Marks: 1}
	if !reflect.DeepEqual(report.Students, expected) || !reflect.DeepEqual(report.Quizzes, quizzes) || !report.HasEnded {
		t.Errorf("report = %+v, expected the students %+v", report, expected)
	}
}

func TestReportWithAGapSaysSo(t *testing.T) {
	report, start := requireValue(newFixture(t).api.GetAttendance(t.Context(), "physics", 0)), time.Unix(attendedStartUnixSeconds, 0).UTC()
	if !report.IsIncomplete || !reflect.DeepEqual(report.Gaps,
		[]api.AttendanceGap{{Start: start.Add(2 * time.Minute), End: start.Add(3 * time.Minute)}}) {
		t.Errorf("is_incomplete = %t with the gaps %v", report.IsIncomplete, report.Gaps)
	}
	var file strings.Builder
	const expected = "Seconds attended (UNVERIFIED: visits may be missing from 2027-01-06 11:02:00 to 2027-01-06 11:03:00 UTC)"
	if err := report.WriteCSV(&file, ','); err != nil || !strings.Contains(file.String(), expected) {
		t.Errorf("the file is %q, expected the header %q: %v", file.String(), expected, err)
	}
}

func TestAttendanceIsAuthorizedAndValidated(t *testing.T) {
	f := newFixture(t)
	admin := f.api.AdminToken
	for _, test := range []struct {
		token, path string
		status      int
		text        string
	}{
		{
			f.signToken("physics", auth.RoleTeacher), "physics/attendance.csv", http.StatusOK,
			"\r\na,'=1+1,2027-01-06 11:01:00,2027-01-06 12:00:00,2000,0,1,1,B\r\n",
		},
		{
			f.signToken("physics", auth.RoleModerator), "physics/attendance.csv?id=2&separator=semicolon", http.StatusOK,
			"\r\nb;Бобур;;;0;1;0;1;\r\n",
		},
		{f.signToken("physics", auth.RoleStudent), "physics/attendance", http.StatusForbidden, "role student"},
		{f.signToken("physics", auth.RoleStudent), "physics/attendance.csv", http.StatusForbidden, "role student"},
		{f.signToken("chemistry", auth.RoleTeacher), "physics/attendance", http.StatusForbidden, "chemistry"},
		{"", "physics/attendance.csv", http.StatusUnauthorized, "invalid_token"},
		{admin, "chemistry/attendance.csv", http.StatusNotFound, "no class has had the name"},
		{admin, "physics/attendance?id=3", http.StatusNotFound, "the ID 3"},
		{admin, "physics/attendance?id=1", http.StatusNotFound, "has been deleted"},
		{admin, "physics/attendance?id=x", http.StatusBadRequest, "the ID of a class"},
		{admin, "physics/attendance.csv?separator=tab", http.StatusBadRequest, "semicolon"},
	} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.ClassesPath+"/"+test.path, nil),
			httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+test.token)
		f.ServeHTTP(response, request)
		isFile := response.Header().Get("Content-Disposition") == `attachment; filename="physics 2027-01-06.csv"`
		if response.Code != test.status || !strings.Contains(response.Body.String(), test.text) ||
			isFile != (test.status == http.StatusOK) {
			t.Errorf("%s: status %d, headers %v and body %q, expected %d and %q", test.path, response.Code, response.Header(),
				response.Body, test.status, test.text)
		}
	}
}

// distantDirectory serves a report of pageCount pages, each after roundTrip.
type distantDirectory struct {
	Directory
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
		g, start := &Gateway{config: Config{Directory: distant}}, time.Now()
		g.eraser = g.newEraser()
		merged := report.Page{PageCount: distant.pageCount, Students: make([]report.StudentRecord, 1)}
		err := g.appendLaterPages(t.Context(), directory.ClassRecord{}, &merged)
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
