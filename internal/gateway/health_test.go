package gateway

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestHealthFailsWhileTheGatewayAdmitsNobody(t *testing.T) {
	const publicURL = "https://north.example"
	gatewayConfig := newFixture(t).config
	gatewayConfig.Self.PublicURL = publicURL
	restarted := New(gatewayConfig)
	requireStatus := func(expected int) {
		t.Helper()
		response := httptest.NewRecorder()
		restarted.ServeHTTP(response, httptest.NewRequest(http.MethodGet, api.HealthPath, nil))
		var health api.Health
		err := json.Unmarshal(response.Body.Bytes(), &health)
		if err != nil || response.Code != expected || !slices.Equal(health.GatewayURLs, []string{publicURL}) {
			t.Errorf("status = %d and body = %s, expected %d and the gateways' URLs", response.Code, response.Body, expected)
		}
	}
	requireStatus(http.StatusServiceUnavailable)
	restarted.Store.Classes.ReadDirectory(t.Context())
	requireStatus(http.StatusOK)

	signIn := httptest.NewServer(http.NotFoundHandler())
	defer signIn.Close()
	gatewayConfig.Tokens.SetProvider(t.Context(), auth.Provider{KeySetURL: signIn.URL}, slog.New(slog.DiscardHandler))
	requireStatus(http.StatusServiceUnavailable)
}
