package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/gateway/httpapi"
)

func TestBoardDownloadsDoNotBlockAttendance(t *testing.T) {
	f := newFixture(t)
	operations := f.getOperations()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for _, path := range []string{boardPDFPath, boardPDFPath, attendancePath} {
		// The reply counts as unwritten until the test ends.
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		request.Header.Set("Authorization", "Bearer "+f.api.AdminToken)
		// An error reply holds its slot too, and needs no stored board.
		request.SetPathValue("name", "unknown")
		if _, err := operations["GET "+path](ctx, request); errors.Is(err, httpapi.ErrBusy) {
			t.Errorf("GET %s: %v", path, err)
		}
	}
}
