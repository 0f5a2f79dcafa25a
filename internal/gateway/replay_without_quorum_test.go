package gateway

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
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// failingLookupDirectory has one recorded class until err is set.
type failingLookupDirectory struct {
	Directory
	err error
}

func (d *failingLookupDirectory) LookupClass(context.Context, string, class.ID) (directory.ClassRecord, error) {
	return directory.ClassRecord{Route: link.ClassRoute{ID: 1}, Ended: true, Schedule: directory.Schedule{IsRecorded: true}}, d.err
}

func TestOpenReplayGoesOnWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores := &failingLookupDirectory{}
		g := &Gateway{config: Config{Directory: stores}, notes: newReadCache(maxNotesCacheSize)}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=1", nil)
		request.SetPathValue("name", "physics")
		requireValue(g.authorizeReplay(t.Context(), request))
		stores.err = floorclient.ErrTimeout
		time.Sleep(10 * time.Second)
		_, err := g.authorizeReplay(t.Context(), request)
		knownbug.ExpectFailure(t, "K134", err)
	})
}
