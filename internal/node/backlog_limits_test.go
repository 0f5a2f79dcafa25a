package node

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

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
		first.storeFrame(core.StoredFrame{
			Key:   recording.Key{Class: 7, Track: recording.TrackAudio},
			Frame: wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Capture: 1, Payload: []byte("speech")},
		})
		runStore(first, uptime)
		runStore(newBacklogStore(directory, first.logger), 0)
		var err error
		if restoredCount != 1 {
			err = fmt.Errorf("a restart %v after the frame restores %d frames, expected 1", uptime, restoredCount)
		}
		knownbug.ExpectFailure(t, "K103", err)
	})
}
