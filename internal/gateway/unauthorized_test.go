package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestRequestsWithoutAValidTokenArePacedByTheirSource(t *testing.T) {
	fixture := newFixture(t)
	validToken := fixture.signToken("", auth.RoleAdmin)
	synctest.Test(t, func(t *testing.T) {
		g := New(fixture.config)
		measureRequests := func(count int, remoteAddress, token string, expectedStatus int) time.Duration {
			start := time.Now()
			for range count {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.TokensPath, nil)
				response := httptest.NewRecorder()
				request.RemoteAddr = remoteAddress
				request.Header.Set("Authorization", "Bearer "+token)
				if g.ServeHTTP(response, request); response.Code != expectedStatus {
					t.Fatalf("status = %d, expected %d", response.Code, expectedStatus)
				}
			}
			return time.Since(start)
		}
		if elapsed := measureRequests(100, "[2001:db8::1]:1", "invalid", http.StatusUnauthorized); elapsed != 0 {
			t.Errorf("the first 100 refusals took %v, expected no delay", elapsed)
		}
		// The empty body is refused after the token has been accepted.
		if elapsed := measureRequests(200, "[2001:db8::1]:1", validToken, http.StatusBadRequest); elapsed != 0 {
			t.Errorf("requests with a valid token took %v, expected no delay", elapsed)
		}
		if elapsed := measureRequests(220, "[2001:db8::2]:2", "invalid", http.StatusUnauthorized); elapsed != 20*time.Second {
			t.Errorf("220 further refusals for the same network took %v, expected 20s", elapsed)
		}
	})
}
