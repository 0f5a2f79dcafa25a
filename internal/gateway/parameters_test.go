package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

func TestMalformedClassIDEndsNoClass(t *testing.T) {
	f := newFixture(t)
	for _, query := range []string{"id=", "id", "id=5;", "id=5%", "id=0&id=5", "ID=5", "session="} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, api.ClassesPath+"/physics?"+query, nil)
		request.Header.Set("Authorization", "Bearer "+f.api.AdminToken)
		response := httptest.NewRecorder()
		if f.ServeHTTP(response, request); response.Code != http.StatusBadRequest {
			t.Errorf("query %q: status %d, expected 400", query, response.Code)
		}
	}
}

func TestTokenWithALongNameFitsAJoinRequest(t *testing.T) {
	f := newFixture(t)
	request := api.TokenRequest{Class: "physics", Role: auth.RoleStudent, User: "student", Name: strings.Repeat("n", 15_000)}
	if token := requireValue(f.api.IssueToken(t.Context(), request)); len(token) > httpapi.MaxBodySize/2 {
		t.Errorf("the token has %d bytes, expected at most %d", len(token), httpapi.MaxBodySize/2)
	}
}

func TestEveryOperationRefusesAnUnknownParameter(t *testing.T) {
	f := newFixture(t)
	for pattern := range f.getOperations() {
		method, path, _ := strings.Cut(strings.NewReplacer("{", "", "}", "").Replace(pattern), " ")
		response := httptest.NewRecorder()
		f.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path+"?status=live", nil))
		if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), `\"status\" is unknown`) {
			t.Errorf("%s: status %d, body %s, expected 400 with the parameter's name", pattern, response.Code, response.Body)
		}
	}
}
