package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

var backlogFrame = core.StoredFrame{
	Key:   recording.Key{Class: 7, Track: recording.TrackAudio},
	Frame: wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Capture: 1, Payload: []byte("speech")},
}

func TestAudioThatNoRecorderHasReadSurvivesALateRestartOfItsCore(t *testing.T) {
	const uptime = 12 * time.Minute
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		restoredCount := 0
		runStore := func(store *backlogStore, duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			store.runTasks(ctx, func(frames []core.StoredFrame, _ bool) { restoredCount += len(frames) })
		}
		first := newBacklogStore(directory, slog.New(slog.DiscardHandler))
		first.storeFrame(backlogFrame)
		runStore(first, uptime)
		runStore(newBacklogStore(directory, first.logger), 0)
		var err error
		if restoredCount != 1 {
			err = fmt.Errorf("a restart %v after the frame restores %d frames, expected 1", uptime, restoredCount)
		}
		knownbug.ExpectFailure(t, "K103", err)
	})
}

func TestAudioThatNoRecorderHasReadSurvivesAPowerLossOfItsCore(t *testing.T) {
	for _, uptime := range []time.Duration{backlogSyncInterval / 2, backlogSyncInterval} {
		directory := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			// synced is what a power loss leaves of the store's only file.
			var synced atomic.Pointer[[]byte]
			synced.Store(new([]byte))
			store := newBacklogStore(directory, slog.New(slog.DiscardHandler))
			store.syncData = func(file *os.File) error {
				data, err := os.ReadFile(file.Name())
				synced.Store(&data)
				return err
			}
			var run sync.WaitGroup
			t.Cleanup(run.Wait)
			run.Go(func() { store.writeFrames(t.Context()) })
			store.storeFrame(backlogFrame)
			time.Sleep(uptime)
			synctest.Wait()
			var err error
			if count := len(recording.DecodeFragments(*synced.Load())); count != 1 {
				err = fmt.Errorf("a power loss %v after the frame leaves %d frames, expected 1", uptime, count)
			}
			if uptime < backlogSyncInterval {
				knownbug.ExpectFailure(t, "K103", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
