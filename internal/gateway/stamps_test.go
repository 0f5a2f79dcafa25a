package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// slowLifecycleDirectory returns the indexes as they were at the start of a read.
type slowLifecycleDirectory struct {
	*fakeDirectory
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
		g := &Gateway{config: Config{Directory: directory}}
		var group sync.WaitGroup
		for range 500 {
			index := directory.index.Add(1)
			time.AfterFunc(time.Second, func() { directory.finalIndex.Store(index) })
			group.Go(func() {
				if g.waitForStamps(t.Context(), api.Class{ID: 1}); directory.finalIndex.Load() < index {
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
