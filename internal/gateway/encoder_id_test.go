package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/gateway/store"
)

func TestEncoderOfAnotherClassWithTheNameIsNotRead(t *testing.T) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=2", nil)
	request.SetPathValue("name", "physics")
	_, err := newFixture(t).Cluster.GetEncoder(t.Context(), request)
	if expected := store.NewClassNotFoundError("physics"); err == nil || err.Error() != expected.Error() {
		t.Errorf("error = %v, expected %v", err, expected)
	}
}
