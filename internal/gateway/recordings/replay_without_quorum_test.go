package recordings

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// failingLookupDirectory has one recorded class until err is set.
type failingLookupDirectory struct {
	store.Directory
	err error
}

func (d *failingLookupDirectory) LookupClass(context.Context, string, class.ID) (directory.ClassRecord, error) {
	return directory.ClassRecord{Route: link.ClassRoute{ID: 1}, Ended: true, Schedule: directory.Schedule{IsRecorded: true}}, d.err
}

func TestOpenReplayGoesOnWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores := &failingLookupDirectory{}
		s := New(gatewaytest.NewStore(stores), nil, nil, nil)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=1", nil)
		request.SetPathValue("name", "physics")
		requireValue(s.authorizeReplay(t.Context(), request))
		stores.err = floorclient.ErrTimeout
		time.Sleep(10 * time.Second)
		_, err := s.authorizeReplay(t.Context(), request)
		knownbug.ExpectFailure(t, "K134", err)
	})
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
