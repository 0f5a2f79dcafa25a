package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	floorclient "zuhra.academy/classroom/internal/floor/client"
)

func TestNextProcessGetsOnlyTheRunEndsOfItsPredecessor(t *testing.T) {
	directory := t.TempDir()
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	stop := func(s *runEndStore) error { return s.storeAtExit(stopped) }
	crash := func(s *runEndStore) error { return s.file.Close() }
	losePower := func(s *runEndStore) error { return s.file.Remove() }
	for index, step := range []struct {
		expected, saved floorclient.RunEnds
		exit            func(*runEndStore) error
	}{
		{nil, floorclient.RunEnds{1}, crash},
		{floorclient.RunEnds{1}, floorclient.RunEnds{2}, stop},
		{floorclient.RunEnds{2}, floorclient.RunEnds{3}, losePower},
		{nil, floorclient.RunEnds{4}, crash},
		{floorclient.RunEnds{4}, nil, crash},
		{nil, nil, stop},
	} {
		store, previous := openRunEndStore(directory, filepath.Join(directory, "core.stopped"), slog.New(slog.DiscardHandler))
		if store.file == nil {
			t.Skip("the test needs a tmpfs at /dev/shm")
		}
		if !slices.Equal(previous, step.expected) {
			t.Errorf("process %d gets %v, expected %v", index, previous, step.expected)
		}
		if step.saved != nil {
			store.saveRunEnds(step.saved)
		}
		if err := step.exit(store); err != nil {
			t.Fatal(err)
		}
	}
}
