package gateway

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/auth"
)

func TestOpenAPIDescribesEveryOperationAndField(t *testing.T) {
	document := requireValue(openapi3.NewLoader().LoadFromData(openAPIDescription))
	if err := document.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	f := newFixture(t)
	var described []string
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			if strings.HasPrefix(path, api.WHIPPath) || strings.HasPrefix(path, api.WHEPPath) {
				continue
			}
			described = append(described, method+" "+path)
			for token, expected := range map[string]int{
				"": http.StatusUnauthorized, f.signToken("physics", auth.RoleTeacher): http.StatusForbidden,
			} {
				request, response := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+token)
				if f.ServeHTTP(response, request); operation.Security == nil && response.Code != expected {
					t.Errorf("%s %s without an admin token has status %d, expected %d", method, path, response.Code, expected)
				}
			}
		}
	}
	if served := slices.Sorted(maps.Keys(f.getOperations())); !slices.Equal(slices.Sorted(slices.Values(described)), served) {
		t.Errorf("described operations = %q, expected %q", described, served)
	}
	types := map[string]any{
		"Error": api.Error{}, "JoinRequest": api.Request{}, "JoinReply": api.Reply{}, "Identity": api.Identity{},
		"Endpoint": api.Endpoint{}, "TicketStatusRequest": api.TicketStatusRequest{}, "TicketStatus": api.TicketStatus{},
		"Slide": api.Slide{}, "Health": api.Health{}, "TokenRequest": api.TokenRequest{}, "TokenReply": api.TokenReply{},
		"CreateClassRequest": api.CreateClassRequest{},
		"Class":              api.Class{}, "ClassList": api.ClassList{}, "ClusterStatus": api.ClusterStatus{},
		"ClassStatus": api.ClassStatus{},
		"GroupStatus": api.GroupStatus{}, "NodeStatus": api.NodeStatus{}, "PersonStatus": api.PersonStatus{},
		"Attendance": api.Attendance{}, "QuizSummary": api.QuizSummary{}, "StudentAttendance": api.StudentAttendance{},
		"AttendanceGap": api.AttendanceGap{}, "EndedClass": api.EndedClass{}, "EndedClassPage": api.EndedClassPage{},
		"AuditRecord": api.AuditRecord{}, "AuditPage": api.AuditPage{}, "Encoder": status.Encoder{},
		"Notes": api.Notes{}, "NotesPage": api.NotesPage{}, "OwnResults": api.OwnResults{}, "OwnQuizResult": api.OwnQuizResult{},
		"Course": api.Course{}, "Lesson": api.Lesson{}, "Event": api.Event{}, "EventPage": api.EventPage{},
		"ErasurePage": api.ErasurePage{}, "Schedule": api.Schedule{},
		"QualitySummary": api.QualitySummary{}, "QualityGroup": api.QualityGroup{}, "QualityPoint": api.QualityPoint{},
		"Report": status.Report{}, "Branch": status.Branch{}, "Replica": status.Replica{}, "Connection": status.Connection{},
	}
	for name, value := range types {
		var fields []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" && key != "-" {
				fields = append(fields, key)
			}
		}
		if properties := slices.Sorted(maps.Keys(document.Components.Schemas[name].Value.Properties)); !slices.Equal(properties,
			slices.Sorted(slices.Values(fields))) {
			t.Errorf("schema %s has %q, expected %q", name, properties, fields)
		}
	}
}

func TestIssuedTokenJoinsUntilTheJoinsAreTooFrequent(t *testing.T) {
	f := newFixture(t)
	token := requireValue(f.api.IssueToken(t.Context(), api.TokenRequest{Class: "physics", Role: auth.RoleModerator, User: "m1"}))
	request := api.Request{Token: token, Fingerprint: auth.Fingerprint{1}}
	if reply := requireValue(f.api.Join(t.Context(), request)); reply.Identity.Role != auth.RoleModerator || len(reply.Relays) == 0 {
		t.Errorf("reply = %+v", reply)
	}
	var err error
	count := 0
	for ; err == nil && count < 1000; count++ {
		_, err = f.api.Join(t.Context(), request)
	}
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Status != http.StatusTooManyRequests || count < 20 {
		t.Errorf("after %d joins: error = %v, expected status 429 after 20 or more", count, err)
	}
	for _, invalid := range []api.TokenRequest{
		{Role: auth.RoleAdmin, User: "m1"}, {Class: "physics", Role: auth.RoleStudent},
		{Class: "physics", Role: auth.RoleStudent, User: "u", LifetimeSeconds: 1 << 40},
	} {
		_, err := f.api.IssueToken(t.Context(), invalid)
		if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != api.CodeInvalidRequest {
			t.Errorf("request %+v: error = %v", invalid, err)
		}
	}
}

func TestOnlyJoinIsOpenToOtherOrigins(t *testing.T) {
	f := newFixture(t)
	for operation, expected := range map[string]string{
		"OPTIONS /v1/join": "*", "POST /v1/join": "*", "OPTIONS /v1/status": "", "GET /v1/classes": "",
	} {
		method, path, _ := strings.Cut(operation, " ")
		response := httptest.NewRecorder()
		if f.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path,
			nil)); response.Header().Get("Access-Control-Allow-Origin") != expected {
			t.Errorf("%s has headers %v, expected the allowed origin %q", operation, response.Header(), expected)
		}
	}
}

func FuzzRequestBody(f *testing.F) {
	server := newFixture(f)
	f.Add(uint8(0), []byte(`{"token":"`+server.signToken("physics", auth.RoleStudent)+`","fingerprint":"`+
		auth.Fingerprint{1}.String()+`"}`))
	f.Add(uint8(1), []byte(`{"class":"physics","role":"student","user":"u","lifetime_seconds":5}`))
	f.Fuzz(func(t *testing.T, operation uint8, body []byte) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, []string{api.JoinPath, api.TokensPath}[operation%2],
			bytes.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+server.api.AdminToken)
		response := httptest.NewRecorder()
		if server.ServeHTTP(response, request); response.Code >= http.StatusInternalServerError {
			t.Errorf("status %d: %s", response.Code, response.Body)
		}
	})
}
