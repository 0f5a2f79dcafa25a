package webhook

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/api"
)

func TestEachAttemptHasItsOwnConnection(t *testing.T) {
	addresses := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { addresses <- request.RemoteAddr }))
	defer server.Close()
	for range cap(addresses) {
		if err := new(Sender).sendEvent(t.Context(), Endpoint{URL: server.URL}, api.Event{ID: 1}); err != nil {
			t.Fatal(err)
		}
	}
	if first, second := <-addresses, <-addresses; first == second {
		t.Errorf("both attempts came from %s, expected two connections", first)
	}
}
