package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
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
	restarted.classes.readDirectory(t.Context())
	requireStatus(http.StatusOK)
}
