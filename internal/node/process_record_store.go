package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/volatile"
)

// processRecordStore passes a core's floorclient.ProcessRecord to its next process. An outdated record would hide a lesson, and a disk
// can stall. So a running process writes only to tmpfs, which covers a crash, and to its disk only when it stops, which covers a reboot.
type processRecordStore struct {
	path   string
	logger *slog.Logger
	// mutex guards the rest. file can be nil.
	mutex  sync.Mutex
	file   *volatile.File
	record []byte
}

// openProcessRecordStore also returns the previous process's record, or a zero one.
func openProcessRecordStore(key, path string, logger *slog.Logger) (s *processRecordStore, previous floorclient.ProcessRecord) {
	s = &processRecordStore{path: path, logger: logger}
	record, diskErr := s.takeStoredRecord()
	file, fileErr := volatile.Open(key)
	if err := errors.Join(diskErr, fileErr); err != nil {
		logger.Warn("cannot tell what this core has served, so its downtime can mark attendance reports as incomplete", "error", err)
	}
	s.file = file
	if file != nil && file.Load() != nil {
		record = file.Load()
	}
	s.saveRecord(floorclient.ProcessRecord{})
	if floor.DecodeBody(record, &previous) != nil {
		return s, floorclient.ProcessRecord{}
	}
	return s, previous
}

// takeStoredRecord removes the record from the disk before the process serves anything.
func (s *processRecordStore) takeStoredRecord() ([]byte, error) {
	record, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err = errors.Join(err, os.Remove(s.path), durable.SyncDirectory(vfs.Default, filepath.Dir(s.path))); err != nil {
		return nil, err
	}
	return record, nil
}

// saveRecord implements floorclient.Config.SaveProcessRecord.
func (s *processRecordStore) saveRecord(record floorclient.ProcessRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record = floor.EncodeBody(&record)
	if s.file != nil {
		s.file.Save(s.record)
	}
}

// storeAtExit waits until ctx is canceled, which also stops the core.
func (s *processRecordStore) storeAtExit(ctx context.Context) error {
	<-ctx.Done()
	s.mutex.Lock()
	file, record := s.file, s.record
	s.file = nil
	s.mutex.Unlock()
	err := durable.CreateDirectory(vfs.Default, filepath.Dir(s.path))
	if err == nil {
		err = config.ReplaceFile(s.path, record, 0o600)
	}
	if err == nil && file != nil {
		err = file.Remove()
	}
	if err != nil {
		s.logger.Warn("cannot store which classes this core has served", "error", err)
	}
	return nil
}

func (p *process) startProcessRecordStore(ctx context.Context) (*processRecordStore, floorclient.ProcessRecord) {
	key := fmt.Sprintf("process record %x %d", p.secrets.AuthorityCertificate, p.self.ID)
	store, previous := openProcessRecordStore(key, p.getCorePath("stopped"), p.logger)
	p.startTask(ctx, store.storeAtExit)
	return store, previous
}
