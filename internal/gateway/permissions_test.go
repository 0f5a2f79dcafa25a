package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

// expectedCallers restates the manual. CLASS stands for classPath. A person's role includes its tokens for a name and for a course.
var expectedCallers = map[string][]string{
	"anybody": {"POST /v1/join", "POST /v1/ticket-status", "POST /v1/enrolments", "GET /v1/health", "GET CLASS/recording/download"},
	"admin": {
		"GET /v1/status", "POST /v1/nodes/{name}/drain", "POST /v1/join-tokens", "DELETE /v1/join-tokens/{name}", "GET /v1/members",
		"DELETE /v1/members/{name}", "POST " + api.ConfirmationPath, "POST CLASS/undeletion", "GET CLASS/log",
	},
	"admin integration": {
		"POST /v1/classes", "GET /v1/classes", "PATCH CLASS", "POST /v1/tokens", "GET CLASS/people/{user}", "DELETE CLASS/people/{user}",
		"PUT CLASS/people/{user}/ban", "DELETE CLASS/people/{user}/ban", "DELETE CLASS/attendance", "GET /v1/capacity", "GET CLASS/usage",
		"GET /v1/events", "DELETE /v1/students/{user}", "GET CLASS/audit", "DELETE CLASS/recording", "DELETE CLASS/recording/voices/{user}",
		"GET CLASS/viewer-codes/{code}", "GET /v1/courses/{course}/bans", "PUT /v1/courses/{course}/bans/{user}",
		"DELETE /v1/courses/{course}/bans/{user}",
		"GET /v1/usage", "GET /v1/quality", "GET CLASS/quality", "GET CLASS/people/{user}/quality",
	},
	"admin integration teacher teacher-session": {
		"POST CLASS/late-answers",
		"DELETE CLASS", "PUT CLASS/quizzes", "POST CLASS/quizzes", "PATCH CLASS/recording", "PUT CLASS/recording/captions",
		"DELETE CLASS/recording/captions", "GET CLASS/slides/{slide}",
	},
	"admin integration teacher teacher-session tablet-session": {"PUT CLASS/pages/{page}/slide", "DELETE CLASS/pages/{page}/slide"},
	"admin integration teacher teacher-session moderator moderator-session": {
		"GET CLASS/late-answers",
		"GET CLASS/board.pdf", "GET CLASS/attendance", "GET CLASS/attendance.csv", "GET CLASS/questions.csv", "GET CLASS/quizzes",
		"GET CLASS/encoder",
	},
	"admin integration teacher teacher-session moderator moderator-session student": {
		"GET CLASS/questions", "GET CLASS/ranking", "GET CLASS/notes", "GET CLASS/notes/{page}", "GET CLASS/notes/{page}/slides/{slide}",
		"GET CLASS/notes.pdf",
	},
	"admin integration teacher teacher-session moderator moderator-session student tablet-session": {"GET CLASS"},
	"admin integration teacher teacher-session moderator moderator-session student student-session": {
		"GET CLASS/recording", "GET CLASS/recording/files/{file}", "GET CLASS/recording/access", "POST CLASS/recording/views",
	},
	"student student-session":                     {"POST CLASS/quality"},
	"admin integration student":                   {"GET CLASS/results/me"},
	"admin integration teacher moderator student": {"GET /v1/courses/{course}", "GET /v1/ended-classes"},
}

// callGuard reports whether requirePermission passes a request for pattern, with token and query, to the handler.
func (f *fixture) callGuard(t *testing.T, pattern, token, query string) (isAdmitted bool) {
	method, _, _ := strings.Cut(pattern, " ")
	request := httptest.NewRequestWithContext(t.Context(), method, "/?"+query, nil)
	request.Pattern = pattern
	request.SetPathValue("name", "physics")
	request.Header.Set("Authorization", "Bearer "+token)
	_, _ = f.requirePermission(pattern, func(context.Context, *http.Request) (any, error) {
		isAdmitted = true
		return struct{}{}, nil
	})(t.Context(), request)
	return isAdmitted
}

func TestEveryTokenPermitsOnlyItsOperations(t *testing.T) {
	f := newFixture(t)
	tokens := map[string]string{"none": "", "admin": f.api.AdminToken, "integration": f.signToken("", auth.RoleIntegration)}
	// foreignTokens are for another class, another course, or another class with the same name.
	var foreignTokens []string
	for _, role := range []auth.Role{auth.RoleTeacher, auth.RoleModerator, auth.RoleStudent} {
		claims := auth.Claims{Class: "physics", Role: role, User: "u1"}
		tokens[string(role)], tokens[string(role)+"-session"] = f.signToken("physics",
			role), requireValue(f.Tokens.IssueSessionToken(claims, 1))
		foreignTokens = append(foreignTokens, f.signToken("algebra", role), requireValue(f.Tokens.IssueSessionToken(claims, 2)),
			requireValue(f.Tokens.IssueToken(t.Context(), api.TokenRequest{Course: "art", Role: role, User: "u1"})).Token)
	}
	join := api.Request{Token: tokens["teacher"], Fingerprint: clientFingerprint, IsTablet: true}
	tokens["tablet-session"] = requireValue(f.api.Join(t.Context(), join)).SessionToken

	expected := map[string][]string{}
	for kinds, patterns := range expectedCallers {
		for _, pattern := range patterns {
			expected[strings.Replace(pattern, "CLASS", classPath, 1)] = strings.Fields(kinds)
		}
	}
	operations := f.getOperations()
	if len(permissions) != len(operations) {
		t.Errorf("permissions has %d rows, expected one for each of the %d operations", len(permissions), len(operations))
	}
	expected["GET /v1/unlisted"], operations["GET /v1/unlisted"] = []string{}, nil
	for pattern := range operations {
		kinds, isListed := expected[pattern]
		if !isListed {
			t.Errorf("expectedCallers lacks %s", pattern)
		}
		isPublic := slices.Contains(kinds, "anybody")
		for kind, token := range tokens {
			if actual := f.callGuard(t, pattern, token, "id=1"); actual != (isPublic || slices.Contains(kinds, kind)) {
				t.Errorf("%s admits the token %q: %t, expected the opposite", pattern, kind, actual)
			}
		}
		for index, token := range foreignTokens {
			if !isPublic && strings.Contains(pattern, classPath) && f.callGuard(t, pattern, token, "id=1") {
				t.Errorf("%s admits the foreign token %d", pattern, index)
			}
		}
	}
	for kind, token := range tokens {
		canJoin := slices.Contains([]string{"teacher", "moderator", "student"}, kind)
		if _, err := f.Joins.AuthorizeToken(t.Context(), token, ""); (err == nil) != canJoin {
			t.Errorf("a join with the token %q has the error %v", kind, err)
		}
	}
}

func TestServedOperationsCheckTheirPermission(t *testing.T) {
	f := newFixture(t)
	token := f.signToken("algebra", auth.RoleStudent)
	for pattern := range f.getOperations() {
		method, path, _ := strings.Cut(strings.NewReplacer("{", "", "}", "").Replace(pattern), " ")
		request, response := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		if permissions[pattern] == anyCaller {
			continue
		}
		if f.ServeHTTP(response, request); response.Code != http.StatusForbidden {
			t.Errorf("%s has status %d, expected 403", pattern, response.Code)
		}
	}
}
