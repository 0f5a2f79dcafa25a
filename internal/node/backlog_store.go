package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// backlogSyncInterval bounds what a power loss takes, and backlogFileDuration how long a frame outlasts recording.BacklogDuration.
	backlogSyncInterval, backlogFileDuration = time.Second, time.Minute
	// maxBacklogFileAge expires the files of a core that never runs for recording.BacklogDuration.
	maxBacklogFileAge = 7 * 24 * time.Hour
	// maxPendingFrameCount bounds the frames that wait for a stalled disk. It is about two minutes of 40 classes.
	maxPendingFrameCount = 1 << 18
)

// backlogStore keeps a core's backlogs of recorded classes in files with the records of recording.AppendFragment.
type backlogStore struct {
	directory string
	logger    *slog.Logger
	wake      chan struct{}
	// syncData is os.File.Sync, except in tests.
	syncData func(*os.File) error
	// mutex guards the rest, and is never held during I/O.
	mutex   sync.Mutex
	pending []core.StoredFrame
	// expiries has the time at which each file is removed, by path.
	expiries map[string]time.Time
	// lastWarning limits the log to one line in each backlogFileDuration.
	lastWarning time.Time
}

func newBacklogStore(directory string, logger *slog.Logger) *backlogStore {
	return &backlogStore{
		directory: directory, logger: logger, wake: make(chan struct{}, 1), syncData: (*os.File).Sync, expiries: map[string]time.Time{},
	}
}

// storeFrame implements core.Config.StoreFrame.
func (s *backlogStore) storeFrame(frame core.StoredFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) < maxPendingFrameCount {
		s.pending = append(s.pending, frame)
	}
}

// startWrite implements core.Config.WriteStoredFrames.
func (s *backlogStore) startWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) > 0 {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

func (s *backlogStore) logError(err error) {
	s.mutex.Lock()
	isDue := err != nil && time.Since(s.lastWarning) >= backlogFileDuration
	if isDue {
		s.lastWarning = time.Now()
	}
	s.mutex.Unlock()
	if isDue {
		s.logger.Warn("cannot keep the teacher's audio for the recorders across a restart", "path", s.directory, "error", err)
	}
}

func (s *backlogStore) setExpiry(path string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expiries[path] = time.Now().Add(delay)
}

// runTasks passes the files of earlier processes to restore, which is as core.Core.RestoreFrames, and writes until ctx is canceled.
func (s *backlogStore) runTasks(ctx context.Context, restore func(frames []core.StoredFrame, isLast bool)) {
	entries, err := os.ReadDir(s.directory)
	if !errors.Is(err, fs.ErrNotExist) {
		s.logError(err)
	}
	var reader sync.WaitGroup
	reader.Go(func() {
		for _, entry := range entries {
			restore(s.loadFile(entry), false)
		}
		restore(nil, true)
	})
	s.writeFrames(ctx)
	reader.Wait()
}

// loadFile counts the file's lifetime from now, because no recorder could read it while the core was down.
func (s *backlogStore) loadFile(entry fs.DirEntry) (stored []core.StoredFrame) {
	path := filepath.Join(s.directory, entry.Name())
	if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxBacklogFileAge {
		s.setExpiry(path, 0)
		return nil
	}
	s.setExpiry(path, recording.BacklogDuration)
	data, err := os.ReadFile(path)
	s.logError(err)
	for _, fragment := range recording.DecodeFragments(data) {
		// The fragment is intact, so writeFrames has encoded its path and data.
		key, _ := recording.ParsePath(fragment.Path)
		frames, _ := recording.DecodeFrames(fragment.Data)
		for _, frame := range frames {
			stored = append(stored, core.StoredFrame{Key: key, Frame: frame})
		}
	}
	return stored
}

// writeFrames appends the frames at each startWrite, so that they survive the end of the process. No write waits for a sync.
func (s *backlogStore) writeFrames(ctx context.Context) {
	var maintenance errgroup.Group
	maintenance.SetLimit(1)
	var file *os.File
	var closeAt time.Time
	for ticks, isStopped := time.Tick(backlogSyncInterval), false; !isStopped; {
		isTick := false
		select {
		case <-s.wake:
		case <-ticks:
			isTick = true
		case <-ctx.Done():
			isStopped = true
		}
		var err error
		data := s.encodePendingFrames()
		if len(data) > 0 && file == nil {
			file, err = s.createFile()
			closeAt = time.Now().Add(backlogFileDuration)
		}
		if len(data) > 0 && file != nil {
			_, err = file.Write(data)
		}
		s.logError(err)
		// No record follows a failed write in the same file, because it could not be decoded.
		current, isLastWrite := file, file != nil && (err != nil || isStopped || !time.Now().Before(closeAt))
		maintain := func() error {
			s.logError(errors.Join(s.syncFile(current, isLastWrite), s.removeExpiredFiles()))
			return nil
		}
		if isLastWrite {
			file = nil
			maintenance.Go(maintain)
		} else if isTick {
			maintenance.TryGo(maintain)
		}
	}
	_ = maintenance.Wait() // Each run logs its own error.
}

func (s *backlogStore) encodePendingFrames() (data []byte) {
	s.mutex.Lock()
	frames := s.pending
	s.pending = nil
	s.mutex.Unlock()
	for _, stored := range frames {
		data = recording.AppendFragment(data, recording.NewObject(stored.Key, recording.EncodeFrames([]wire.Frame{stored.Frame})))
	}
	return data
}

func (s *backlogStore) createFile() (*os.File, error) {
	if err := durable.CreateDirectory(vfs.Default, s.directory); err != nil {
		return nil, err
	}
	// The names sort by age, so recorders get most segments in one piece.
	file, err := os.CreateTemp(s.directory, time.Now().UTC().Format("20060102T150405-"))
	if err == nil {
		s.setExpiry(file.Name(), backlogFileDuration+recording.BacklogDuration)
	}
	return file, err
}

// syncFile accepts nil.
func (s *backlogStore) syncFile(file *os.File, mustClose bool) error {
	if file == nil {
		return nil
	}
	err := errors.Join(s.syncData(file), durable.SyncDirectory(vfs.Default, s.directory))
	if mustClose {
		return errors.Join(err, file.Close())
	}
	return err
}

func (s *backlogStore) removeExpiredFiles() (err error) {
	s.mutex.Lock()
	var paths []string
	for path, expiry := range s.expiries {
		if !time.Now().Before(expiry) {
			paths = append(paths, path)
		}
	}
	s.mutex.Unlock()
	for _, path := range paths {
		removeErr := os.RemoveAll(path)
		if err = errors.Join(err, removeErr); removeErr == nil {
			s.mutex.Lock()
			delete(s.expiries, path)
			s.mutex.Unlock()
		}
	}
	return err
}
