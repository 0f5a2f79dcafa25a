package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	floorclient "zuhra.academy/classroom/internal/floor/client"
)

func TestNextProcessGetsOnlyTheRecordOfItsPredecessor(t *testing.T) {
	directory := t.TempDir()
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	stop := func(s *processRecordStore) error { return s.storeAtExit(stopped) }
	crash := func(s *processRecordStore) error { return s.file.Close() }
	losePower := func(s *processRecordStore) error { return s.file.Remove() }
	for index, step := range []struct {
		expected, saved []uint32
		exit            func(*processRecordStore) error
	}{
		{nil, []uint32{1}, crash},
		{[]uint32{1}, []uint32{2}, stop},
		{[]uint32{2}, []uint32{3}, losePower},
		{nil, []uint32{4}, crash},
		{[]uint32{4}, nil, crash},
		{nil, nil, stop},
	} {
		store, previous := openProcessRecordStore(directory, filepath.Join(directory, "core.stopped"), slog.New(slog.DiscardHandler))
		if store.file == nil {
			t.Skip("the test needs a tmpfs at /dev/shm")
		}
		if !slices.Equal(previous.StartUnixSeconds, step.expected) {
			t.Errorf("process %d gets %v, expected %v", index, previous, step.expected)
		}
		if step.saved != nil {
			store.saveRecord(floorclient.ProcessRecord{StartUnixSeconds: step.saved})
		}
		if err := step.exit(store); err != nil {
			t.Fatal(err)
		}
	}
}
