package join

import (
	"context"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/link"
)

// slowLifecycleDirectory returns the indexes as they were at the start of a read.
type slowLifecycleDirectory struct {
	*gatewaytest.Directory
	index, finalIndex, readCount atomic.Uint32
}

func (d *slowLifecycleDirectory) ReadLifecycle(context.Context, link.ClassRoute) (floor.LifecycleReport, error) {
	d.readCount.Add(1)
	defer time.Sleep(20 * time.Millisecond)
	return floor.LifecycleReport{Index: class.EventIndex(d.index.Load()), FinalIndex: class.EventIndex(d.finalIndex.Load())}, nil
}

func TestParallelBansShareTheirReadsAndWaitForTheirOwnStamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &slowLifecycleDirectory{}
		s := New(gatewaytest.NewStore(directory), nil, nil, nil, nil)
		var group sync.WaitGroup
		for range 500 {
			index := directory.index.Add(1)
			time.AfterFunc(time.Second, func() { directory.finalIndex.Store(index) })
			group.Go(func() {
				if s.waitForStamps(t.Context(), api.Class{ID: 1}); directory.finalIndex.Load() < index {
					t.Errorf("waitForStamps returned before the stamp of event %d", index)
				}
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		if count := directory.readCount.Load(); count > 100 {
			t.Errorf("500 bans took %d reads, expected at most 100", count)
		}
	})
}

func TestBanIsAnsweredAtItsStampOrTheTimeout(t *testing.T) {
	for _, stampDelay := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			directory := &gatewaytest.Directory{Classes: map[string]api.Class{"physics": {Name: "physics", ID: 1}},
				Lifecycle: floor.LifecycleReport{Index: 2, FinalIndex: 1}}
			s := New(gatewaytest.NewStore(directory), nil, nil, nil, nil)
			go s.store.Classes.Run(t.Context())
			defer time.AfterFunc(stampDelay, func() {
				directory.Lock()
				defer directory.Unlock()
				directory.Lifecycle = floor.LifecycleReport{Index: 3, FinalIndex: 2}
			}).Stop()
			request, start := httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil), time.Now()
			request.SetPathValue("name", "physics")
			request.SetPathValue("user", "student")
			_, err := s.NewExclusionHandler(class.RequestBan)(t.Context(), request)
			if expected := min(stampDelay, stampTimeout); err != nil || (time.Since(start)-expected).Abs() > stampPollInterval {
				t.Errorf("the ban returned %v after %v, expected nil after %v", err, time.Since(start), expected)
			}
		})
	}
}
