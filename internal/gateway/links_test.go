package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

func (*fakeDirectory) MatchLink(context.Context, string, uint64, class.ID) ([]class.ID, error) {
	return []class.ID{7}, nil
}

func TestOnlyTheStaffOfAClassRecordsItsLinks(t *testing.T) {
	f := newFixture(t)
	for _, scenario := range []struct {
		role           auth.Role
		path           string
		expectedStatus int
	}{
		{auth.RoleTeacher, "/physics/joined?id=7", http.StatusOK},
		{auth.RoleModerator, "/physics/joined?id=8", http.StatusNotFound},
		{auth.RoleTeacher, "/chemistry/joined?id=7", http.StatusForbidden},
		{auth.RoleStudent, "/physics/joined?id=7", http.StatusForbidden},
	} {
		token := requireValue(f.api.IssueToken(t.Context(), api.TokenRequest{Class: "physics", Role: scenario.role, User: "user"}))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, api.ClassesPath+scenario.path, nil)
		response := httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		if f.ServeHTTP(response, request); response.Code != scenario.expectedStatus {
			t.Errorf("%+v: the status is %d", scenario, response.Code)
		}
	}
}
