// Package quality keeps a record of each student's connection for each minute, and each class's usage.
//
// Clients measure what they play, and report it over HTTPS at the times that a gateway assigns. The gateway that admitted a session
// stores its records on its own disk, outside Raft, and adds each to the sums of its carrier, city, browser and relay. A query asks every
// gateway, and names those whose records may be missing. The tombstones of package erasure remove records as they remove all other data.
//
// Nothing else waits for this package, so a failed store costs only its records. journal/decisions/quality-records.md has the reasons.
package quality

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
)

const (
	// DirectorySuffix follows a gateway's data directory in the path of its store.
	DirectorySuffix = ".quality"

	// writeQueueLength bounds the reports that wait for the disk. gatherDuration bounds the syncs of a disk that floor control may share.
	writeQueueLength = 1024
	gatherDuration   = 200 * time.Millisecond
	// maintenanceInterval bounds the usage that a crash loses, and the time for which a known tombstone is not applied.
	maintenanceInterval = 2 * time.Second
	expiryInterval      = time.Minute
	reopenInterval      = 10 * time.Second
)

var (
	errNotOpen   = errors.New("it is not open")
	errQueueFull = fmt.Errorf("%d reports are waiting for the disk", writeQueueLength)
	errDiskFull  = fmt.Errorf("its disk has less than %d times the store's size free", minFreeRatio)
)

// Tombstones is a gateway's copy of all erasures and deletions.
type Tombstones interface {
	// LoadTombstones adds those that only the directory has.
	LoadTombstones(ctx context.Context) error
	// ReadTombstones calls read with the copy, which read must not retain.
	ReadTombstones(read func(*tombstone.Set))
}

// Config describes a Service.
type Config struct {
	Self *config.Node
	// Directory holds the store. If it is empty, the gateway keeps no records and asks no other gateway for any.
	Directory  string
	GetCluster func() *config.Cluster
	GetTime    func() time.Time
	Tombstones Tombstones
	// Mesh reaches the other gateways, whose messages to MeshPort go to Service.HandleMessage. It must be safe for concurrent use.
	Mesh   link.Mesh
	Logger *slog.Logger
}

// Service is one gateway's part in the quality records. It is safe for concurrent use.
type Service struct {
	config  Config
	labeler labeler
	writes  chan queuedWrite
	scans   *semaphore.Weighted
	// opened is closed after the first attempt to open the store, and writerDone once nothing reads writes.
	opened, writerDone chan struct{}
	// getFreeSize returns the available bytes of the file system that has a directory. Tests replace it.
	getFreeSize func(directory string) (uint64, error)
	// users counts the goroutines that use the store.
	users sync.WaitGroup

	mutex sync.Mutex
	// store is nil unless it is open.
	store      *store
	isDiskFull bool
	// failures has the error of each periodic task whose last attempt has failed, by the task's description.
	failures     map[string]error
	pendingUsage map[string]Usage
	schedule     reportSchedule
	stats        Stats
	calls        map[uint64]*pendingCall
	executions   map[uint64]bool
	// silentAt has the last time at which each gateway has failed to answer.
	silentAt map[link.NodeID]time.Time
}

// queuedWrite is a report that waits for the disk.
type queuedWrite struct {
	submission *submission
	result     chan error
}

// New returns a Service, which stores nothing until Run is called.
func New(serviceConfig Config) *Service {
	return &Service{
		config: serviceConfig, writes: make(chan queuedWrite, writeQueueLength),
		scans: semaphore.NewWeighted(1), opened: make(chan struct{}), failures: map[string]error{}, pendingUsage: map[string]Usage{},
		calls: map[uint64]*pendingCall{}, executions: map[uint64]bool{}, writerDone: make(chan struct{}), getFreeSize: getFreeSize,
		silentAt: map[link.NodeID]time.Time{},
	}
}

func (s *Service) runLocked(access func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access()
}

// Stats counts the valid reports that have reached this gateway from clients.
type Stats struct {
	StoredReports, UnstoredReports uint64
}

// GetStats returns the counters since New.
func (s *Service) GetStats() (stats Stats) {
	s.runLocked(func() { stats = s.stats })
	return stats
}

// recordResult keeps err, which may be nil, as the result of the last attempt to do task.
func (s *Service) recordResult(task string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		delete(s.failures, task)
	} else {
		s.failures[task] = err
	}
}

// ListProblems describes what keeps this gateway from storing, labeling or removing records.
func (s *Service) ListProblems() (problems []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, task := range slices.Sorted(maps.Keys(s.failures)) {
		problems = append(problems, fmt.Sprintf("%s cannot %s: %s", s.config.Self.Name, task, s.failures[task]))
	}
	return problems
}

// Run opens the store and maintains it, until ctx is canceled.
func (s *Service) Run(ctx context.Context) {
	if s.config.Directory == "" {
		close(s.opened)
		return
	}
	st := s.waitForStore(ctx)
	if st == nil {
		return
	}
	s.reloadDatabases()
	s.users.Go(func() { s.writeSubmissions(ctx, st) })
	s.users.Go(func() { s.maintainStore(ctx, st) })
	select {
	case <-st.failed:
		s.recordResult("use its store of quality records until it restarts", *st.failure.Load())
		return
	case <-ctx.Done():
	}
	s.runLocked(func() { s.store = nil })
	closed := make(chan error, 1)
	go func() {
		s.users.Wait()
		closed <- errors.Join(s.flushUsage(st), st.recordUptime(s.config.GetTime(), false), st.database.Close())
	}()
	select {
	case <-st.failed:
	case err := <-closed:
		if err != nil {
			s.config.Logger.Error("cannot close the store of quality records", slog.Any("error", err))
		}
	}
}

// waitForStore returns nil if ctx is canceled first.
func (s *Service) waitForStore(ctx context.Context) *store {
	for isFirst := true; ; isFirst = false {
		st, err := openStore(s.config.Directory, s.config.GetTime(), s.config.Tombstones.ReadTombstones, s.config.Logger)
		if s.recordResult("open its store of quality records", err); err == nil {
			s.runLocked(func() { s.store = st })
		}
		if isFirst {
			close(s.opened)
		}
		if err == nil {
			return st
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reopenInterval):
		}
	}
}

// useStore calls use on another goroutine, because a failed store blocks its users forever. After an error, use can still be running.
func (s *Service) useStore(ctx context.Context, use func(*store) error) error {
	select {
	case <-s.opened:
	case <-ctx.Done():
		return errNotOpen
	}
	result := make(chan error, 1)
	s.mutex.Lock()
	st := s.store
	if st != nil && st.failure.Load() == nil {
		s.users.Go(func() { result <- use(st) })
	}
	s.mutex.Unlock()
	if st == nil {
		return errNotOpen
	}
	select {
	case err := <-result:
		return err
	case <-st.failed:
		return *st.failure.Load()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// queueSubmission returns once submitted is on the disk.
func (s *Service) queueSubmission(ctx context.Context, submitted *submission) error {
	write, isDiskFull := queuedWrite{submitted, make(chan error, 1)}, false
	if s.runLocked(func() { isDiskFull = s.isDiskFull }); isDiskFull {
		return errDiskFull
	}
	if !offerValue(s.writes, write) {
		return errQueueFull
	}
	select {
	case err := <-write.result:
		return err
	case <-s.writerDone:
		return errNotOpen
	case <-ctx.Done():
		return ctx.Err()
	}
}

// writeSubmissions commits the queued reports in batches, until ctx is canceled.
func (s *Service) writeSubmissions(ctx context.Context, st *store) {
	defer close(s.writerDone)
	for {
		var writes []queuedWrite
		select {
		case first := <-s.writes:
			writes = append(writes, first)
		case <-ctx.Done():
			return
		}
		time.Sleep(gatherDuration)
		submissions := []*submission{writes[0].submission}
		for range len(s.writes) {
			write := <-s.writes
			writes, submissions = append(writes, write), append(submissions, write.submission)
		}
		err := st.addRecords(getMinute(s.config.GetTime()), submissions)
		s.recordResult("store quality records", err)
		for _, write := range writes {
			write.result <- err
		}
	}
}

// maintainStore stores the usage, applies new tombstones and removes expired data, until ctx is canceled.
func (s *Service) maintainStore(ctx context.Context, st *store) {
	var appliedDigest uint64
	var expiredAt time.Time
	for ticks := time.Tick(maintenanceInterval); ; {
		s.recordResult("store the usage", errors.Join(s.flushUsage(st), st.recordUptime(s.config.GetTime(), false)))
		var digest uint64
		if s.config.Tombstones.ReadTombstones(func(set *tombstone.Set) { digest = set.GetDigest() }); digest != appliedDigest {
			err := errors.Join(st.applyTombstones(), st.purgeFiles(ctx))
			if s.recordResult("remove erased or deleted quality records", err); err == nil {
				appliedDigest = digest
			}
		}
		if time.Since(expiredAt) >= expiryInterval {
			s.recordResult("keep its quality records within their retention and its disk", s.removeExpiredData(ctx, st))
			s.reloadDatabases()
			expiredAt = time.Now()
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// removeExpiredData applies the retentions. While the disk is short of space, it also removes the oldest day, but never the present one.
func (s *Service) removeExpiredData(ctx context.Context, st *store) error {
	now := getMinute(s.config.GetTime())
	subtractFromNow := func(duration minute) minute { return now - min(duration, now) }
	horizon := subtractFromNow(minute(s.config.GetCluster().GetQualityRetentionDays()) * minutesPerDay)
	freeSize, err := s.getFreeSize(s.config.Directory)
	isShort := err == nil && freeSize < minFreeRatio*st.database.Metrics().DiskSpaceUsage()
	oldestEnd := st.findOldestDay(now) + minutesPerDay
	isFull := isShort && oldestEnd > now
	if s.runLocked(func() { s.isDiskFull = isFull }); isFull {
		err = errDiskFull
	} else if isShort {
		horizon = max(horizon, oldestEnd)
	}
	return errors.Join(err, st.expireRecords(horizon), st.expireUsage(subtractFromNow(usageLifetime)), st.purgeFiles(ctx))
}

func (s *Service) reloadDatabases() {
	s.recordResult("read its address_databases", s.labeler.loadDatabases(s.config.GetCluster().AddressDatabases))
}
