package gateway

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
)

func TestCourseIsProvisionalWithoutFloorControl(t *testing.T) {
	f := newFixture(t)
	schedule := api.Schedule{Course: "maths", ScheduledStart: time.Now()}
	for _, name := range []string{"first", "second"} {
		requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: name, Schedule: schedule}))
	}
	// The directory never learns of this start.
	f.directory.SetLifecycle(class.Lifecycle{HasStarted: true, HasTeacher: true}, nil)
	if course := f.Timetable.ReadCourse(t.Context(), "maths", ""); course.IsProvisional || course.Current == nil || !course.Current.IsLive {
		t.Errorf("course = %+v, expected a confirmed live lesson", course)
	}
	f.directory.Lock()
	f.directory.Err = floorclient.ErrTimeout
	f.directory.Unlock()
	_, _ = f.Store.Classes.RefreshClasses(t.Context())
	if course := f.Timetable.ReadCourse(t.Context(), "maths", ""); !course.IsProvisional || course.Current == nil || course.Current.IsLive {
		t.Errorf("course = %+v, expected a provisional lesson that is not marked as live", course)
	}
}

func TestIntegrationTokenOperatesNoNode(t *testing.T) {
	f := newFixture(t)
	f.api.AdminToken = f.signToken("", auth.RoleIntegration)
	isNodeOperation, refusalCount := regexp.MustCompile(`/v1/(status|nodes|member|join-tokens)`).MatchString, 0
	for pattern := range f.getOperations() {
		if method, path, _ := strings.Cut(pattern, " "); isNodeOperation(path) {
			request, response := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+f.api.AdminToken)
			if f.ServeHTTP(response, request); response.Code != http.StatusForbidden {
				t.Errorf("%s has status %d, expected 403", pattern, response.Code)
			}
			refusalCount++
		}
	}
	if refusalCount < 7 {
		t.Errorf("the test has found %d operations on nodes, expected at least 7", refusalCount)
	}
	requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "algebra"}))
	requireValue(f.api.IssueToken(t.Context(), api.TokenRequest{Course: "maths", Role: auth.RoleTeacher, User: "t"}))
	for _, invalid := range []api.TokenRequest{
		{Role: auth.RoleAdmin, User: "u"}, {Role: auth.RoleIntegration, User: "u"},
		{Class: "algebra", Course: "maths", Role: auth.RoleStudent, User: "u"},
	} {
		if _, err := f.api.IssueToken(t.Context(), invalid); getErrorCode(err) != api.CodeInvalidRequest {
			t.Errorf("request %+v has the error %v, expected %s", invalid, err, api.CodeInvalidRequest)
		}
	}
}
