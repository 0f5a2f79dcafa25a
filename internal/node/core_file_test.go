package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/link"
)

func TestCoreFileHasTheNewestEntriesAfterAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "data")
		// A file in place of the directory fails every write.
		if err := os.WriteFile(directory, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		file := newCoreFile[core.StoredMutes](filepath.Join(directory, "core.mutes"), slog.New(slog.DiscardHandler))
		expected := []core.StoredMutes{{
			Route: link.ClassRoute{ID: 3, LogEpoch: 4}, SavedUnixSeconds: 7,
			Mutes: class.Mutes{2: {Invitation: 5, Version: 6, IsMuted: true}},
		}}
		file.saveEntries(nil)
		file.saveEntries(expected)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = file.writeOnChange(ctx) }()
		synctest.Wait()
		if err := os.Remove(directory); err != nil {
			t.Fatal(err)
		}
		time.Sleep(coreFileRetryInterval)
		synctest.Wait()
		if actual := file.loadEntries(); !slices.Equal(actual, expected) {
			t.Errorf("the file has %+v, expected %+v", actual, expected)
		}
	})
}
