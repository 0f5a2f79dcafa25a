package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

// sendGetRequest requests path with a token of user in the class "physics".
func sendGetRequest(t *testing.T, g *Gateway, role auth.Role, user class.UserID, path string) *httptest.ResponseRecorder {
	token := requireValue(g.Tokens.IssueToken(t.Context(), api.TokenRequest{Class: "physics", Role: role, User: user})).Token
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	g.ServeHTTP(response, request)
	return response
}

func TestPersonListsOnlyTheEndedClassesOfTheTokensName(t *testing.T) {
	f := newFixture(t)
	for _, role := range []auth.Role{auth.RoleTeacher, auth.RoleModerator, auth.RoleStudent} {
		for query, expectedStatus := range map[string]int{
			"?name=physics": http.StatusOK, "?name=chemistry": http.StatusForbidden,
			"?name=": http.StatusForbidden, "": http.StatusForbidden,
		} {
			if response := sendGetRequest(t, f.Gateway, role, "user", api.EndedClassesPath+query); response.Code != expectedStatus {
				t.Errorf("role %s, query %q: the status is %d, expected %d", role, query, response.Code, expectedStatus)
			}
		}
	}
}
