package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// exclusionRecorder keeps the students that requests name.
type exclusionRecorder struct {
	store.Directory
	users chan class.UserID
}

func (r exclusionRecorder) SubmitRequest(_ context.Context, _ link.ClassRoute, request class.Request) error {
	r.users <- request.User
	return nil
}

func TestUserIDStaysOneSegmentOfThePath(t *testing.T) {
	f := newFixture(t)
	gatewayConfig, users := f.config, make(chan class.UserID, 16)
	gatewayConfig.Directory = exclusionRecorder{f.directory, users}
	g := New(gatewayConfig)
	go g.Run(t.Context())
	server := httptest.NewServer(g)
	defer server.Close()
	client := api.Client{GatewayURL: server.URL, AdminToken: f.api.AdminToken}
	for _, user := range []class.UserID{".", "..", "../..", "a.b", "/", "//", "%2F"} {
		errs := []error{client.RemoveStudent(t.Context(), "physics", user), client.UnbanStudent(t.Context(), "physics", user)}
		if !slices.Equal(errs, []error{nil, nil}) || len(users) != 2 || [2]class.UserID{<-users, <-users} != [2]class.UserID{user, user} {
			t.Fatalf("the removal and the unban of %q did not reach that student: %v", user, errs)
		}
	}
	for _, suffix := range []string{"..", "./ban", "/ban"} {
		response := httptest.NewRecorder()
		f.ServeHTTP(response, httptest.NewRequest(http.MethodDelete, "/v1/classes/physics/people/"+suffix, nil))
		if response.Code != http.StatusBadRequest {
			t.Errorf("suffix %q has status %d, expected 400", suffix, response.Code)
		}
	}
}

func TestPathWithoutAUserIDNamesNoStudent(t *testing.T) {
	f, response := newFixture(t), httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodDelete, "/v1/classes/physics/people/", nil)
	request.Header.Set("Authorization", "Bearer "+f.api.AdminToken)
	if f.ServeHTTP(response, request); response.Code != http.StatusNotFound {
		t.Errorf("status = %d, expected 404", response.Code)
	}
}
