package gateway

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
)

func TestAttendanceJoinsPagesAndScores(t *testing.T) {
	report, start := requireValue(newFixture(t).api.GetAttendance(t.Context(), "physics", 0)),
		time.Unix(gatewaytest.AttendedStartUnixSeconds, 0).UTC()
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
	report, start := requireValue(newFixture(t).api.GetAttendance(t.Context(), "physics", 0)),
		time.Unix(gatewaytest.AttendedStartUnixSeconds, 0).UTC()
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
