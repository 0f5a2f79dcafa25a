package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

func TestReusedNameOpensNoClassOfAnotherCourse(t *testing.T) {
	f := startFloorFixture(t, 2)
	first, second := f.startGateway(t.Context()), f.startGateway(t.Context())
	const path = api.ClassesPath + "/room"
	var ids []class.ID
	for _, course := range []string{"chemistry", "physics", "chemistry"} {
		if len(ids) > 0 {
			// This fills the second gateway's caches with the predecessor.
			second.requireRequest(t, "GET "+api.ClassesPath, "")
			first.requireRequest(t, "DELETE "+path, "")
		}
		ids = append(ids, first.createClass(t, "room", api.Schedule{Course: course, IsRecorded: true}).ID)
	}
	checkRefusal := func(claims auth.Claims, target string, isRefused bool) {
		t.Helper()
		response := second.sendRequest(t.Context(), f.signToken(claims), target, strings.NewReader("{}"))
		if (response.Code == http.StatusForbidden) != isRefused {
			t.Errorf("%+v: %s has status %d, expected a refusal: %t: %s", claims, target, response.Code, isRefused, response.Body)
		}
	}
	for _, route := range []string{
		"GET /late-answers",
		"GET /attendance", "GET /attendance.csv", "GET /questions", "GET /quizzes", "PUT /quizzes", "GET /board.pdf", "GET /notes",
		"GET /ranking", "GET /recording", "PATCH /recording", "DELETE /recording/captions",
	} {
		target := strings.Replace(route, " ", " "+path, 1)
		checkRefusal(auth.Claims{Role: auth.RoleTeacher, Course: "physics"}, target, true)
		checkRefusal(auth.Claims{Role: auth.RoleTeacher, Class: "room"}, fmt.Sprint(target, "?id=", ids[1]), true)
		checkRefusal(auth.Claims{Role: auth.RoleTeacher, Class: "room"}, fmt.Sprint(target, "?id=", ids[0]), false)
		checkRefusal(auth.Claims{Role: auth.RoleTeacher, Course: "physics"}, fmt.Sprint(target, "?id=", ids[1]), false)
	}
	student := auth.Claims{Role: auth.RoleStudent, Class: "room"}
	checkRefusal(student, fmt.Sprint("GET ", path, "/recording?id=", ids[2]), false)
	second.requireRequest(t, "GET "+api.ClassesPath, "")
	for _, suffix := range []string{"", "/recording", "/notes", "/ranking", "/results/me"} {
		for index, id := range ids {
			checkRefusal(student, fmt.Sprint("GET ", path, suffix, "?id=", id), index == 1)
		}
	}
	var page api.EndedClassPage
	response := second.sendRequest(t.Context(), f.signToken(student), "GET "+api.EndedClassesPath+"?name=room", nil)
	if err := json.Unmarshal(response.Body.Bytes(), &page); err != nil ||
		!slices.EqualFunc(page.Classes, ids[:1], func(listed api.EndedClass, id class.ID) bool { return listed.ID == id }) {
		t.Errorf("the ended classes are %s, expected only the ID %d", response.Body, ids[0])
	}
}

func TestReportsDescribeTheClassAsTheListDoes(t *testing.T) {
	g := startFloorFixture(t, 2).startGateway(t.Context())
	start := time.Now().Add(72 * time.Hour).UTC().Truncate(time.Second)
	created := g.createClass(t, "optics", api.Schedule{Course: "physics", ExternalID: "8841", Title: "Optics", ScheduledStart: start})
	var report api.Attendance
	if err := json.Unmarshal(g.requireRequest(t, "GET /v1/classes/optics/attendance", ""), &report); err != nil || report.Class != created {
		t.Errorf("the report's class is %+v with the error %v, expected %+v", report.Class, err, created)
	}
	for _, file := range []string{"attendance.csv", "questions.csv", "board.pdf"} {
		header := g.sendRequest(t.Context(), "", "GET /v1/classes/optics/"+file, nil).Header().Get("Content-Disposition")
		if !strings.Contains(header, start.Format(time.DateOnly)) {
			t.Errorf("%s has the disposition %q, expected the date of %v", file, header, start)
		}
	}
}
