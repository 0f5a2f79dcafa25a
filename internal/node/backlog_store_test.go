package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

func TestStoredBacklogSurvivesDowntimeAndThenExpires(t *testing.T) {
	const lifetime = backlogFileDuration + recording.BacklogDuration + 2*backlogSyncInterval
	frames := []core.StoredFrame{{
		Key:   recording.Key{Class: 7, LogEpoch: 3, Track: recording.TrackAudio},
		Frame: wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Sequence: 5, Capture: 1, Payload: []byte("speech")},
	}}
	for name, test := range map[string]struct {
		firstRun, downtime time.Duration
		expected           []core.StoredFrame
	}{
		"restart at once":          {0, 0, frames},
		"long outage":              {recording.BacklogDuration, 24 * time.Hour, frames},
		"expired in the first run": {lifetime, 0, nil},
		"expired in the outage":    {0, maxBacklogFileAge + time.Second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "core.backlog")
			runStore := func(duration time.Duration, added []core.StoredFrame) (restored []core.StoredFrame) {
				ctx, cancel := context.WithTimeout(context.Background(), duration)
				defer cancel()
				store := newBacklogStore(directory, slog.New(slog.DiscardHandler))
				for _, frame := range added {
					store.storeFrame(frame)
				}
				store.runTasks(ctx, func(part []core.StoredFrame, _ bool) { restored = append(restored, part...) })
				return restored
			}
			synctest.Test(t, func(t *testing.T) {
				runStore(test.firstRun, frames)
				paths, _ := filepath.Glob(filepath.Join(directory, "*"))
				for _, path := range paths {
					if err := os.Chtimes(path, time.Now(), time.Now().Add(-test.downtime)); err != nil {
						t.Fatal(err)
					}
				}
				if restored := runStore(lifetime, nil); !reflect.DeepEqual(restored, test.expected) {
					t.Errorf("the second process restores %+v, expected %+v", restored, test.expected)
				}
				if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
					t.Errorf("%d files remain after %s, with error %v", len(entries), lifetime, err)
				}
			})
		})
	}
}

func TestQueuedFramesAreWrittenAtStartWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newBacklogStore(t.TempDir(), slog.New(slog.DiscardHandler))
		var run sync.WaitGroup
		t.Cleanup(run.Wait)
		run.Go(func() { store.writeFrames(t.Context()) })
		countWrittenFrames := func() (count int) {
			synctest.Wait()
			paths, _ := filepath.Glob(filepath.Join(store.directory, "*"))
			for _, path := range paths {
				data, _ := os.ReadFile(path)
				count += len(recording.DecodeFragments(data))
			}
			return count
		}
		store.storeFrame(backlogFrame)
		store.storeFrame(backlogFrame)
		countBefore := countWrittenFrames()
		store.startWrite()
		if countAfter := countWrittenFrames(); countBefore != 0 || countAfter != 2 {
			t.Errorf("the files have %d frames before startWrite and %d after it, expected 0 and 2", countBefore, countAfter)
		}
	})
}
