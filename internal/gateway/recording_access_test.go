package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/store"
)

// revisedDirectory counts its reads, and gives each record the current revision.
type revisedDirectory struct {
	store.Directory
	revision, readCount atomic.Uint32
}

func (d *revisedDirectory) LookupClass(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	d.readCount.Add(1)
	record, err := d.Directory.LookupClass(ctx, name, id)
	record.Recording.Revision = d.revision.Load()
	return record, err
}

func TestFileIsNeverOlderThanItsRequestedRevision(t *testing.T) {
	g := newGatewayWithRecording(t, erasedClass{}, directory.MilestoneSettled)
	stores := &revisedDirectory{Directory: g.Store.Directory}
	g.Store.Directory = stores
	synctest.Test(t, func(t *testing.T) {
		newRequest := func(revision uint32) *http.Request {
			return httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint("/?id=1&revision=", revision), nil)
		}
		for revision := range uint32(2) {
			stores.revision.Store(revision)
			if record := requireValue(g.Recordings.AuthorizeRevision(t.Context(),
				newRequest(revision))); record.Recording.Revision != revision {
				t.Errorf("the record has revision %d, expected %d", record.Recording.Revision, revision)
			}
		}
		stores.readCount.Store(0)
		var requests sync.WaitGroup
		for offset := range uint32(100) {
			requests.Go(func() {
				_, err := g.Recordings.GetRecordingFile(t.Context(), newRequest(2+offset))
				if refusal, isRefused := errors.AsType[*api.Error](err); !isRefused || refusal.Status != http.StatusServiceUnavailable {
					t.Errorf("revision %d has the error %v, expected status 503", 2+offset, err)
				}
			})
		}
		requests.Wait()
		if count := stores.readCount.Load(); count != 1 {
			t.Errorf("100 requests have read the directory %d times, expected 1", count)
		}
		store.WaitForRecordExpiry()
	})
}
