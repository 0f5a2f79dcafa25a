package quality

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/floor/tombstone"
)

const (
	// storeVersion changes with the format of the keys or the values.
	storeVersion = 1
	memTableSize = 16 << 20
	// Pebble counts its memory tables against the cache.
	cacheSize = 96 << 20
	// damageFlagName is a file in the store's directory, which makes the next process start with an empty store.
	damageFlagName = "DAMAGED"
)

// storeInfo describes the whole store.
type storeInfo struct {
	Version int `cbor:"1,keyasint"`
	// CreatedUnixSeconds is the time before which the gateway has had no store, or another one.
	CreatedUnixSeconds int64 `cbor:"2,keyasint"`
	// RecordsExpiredBefore and UsageExpiredBefore are the ends of the newest periods from which data has been removed for its age.
	RecordsExpiredBefore minute `cbor:"3,keyasint,omitempty"`
	UsageExpiredBefore   minute `cbor:"4,keyasint,omitempty"`
	// RunningUnixSeconds is the last time at which the gateway is known to have run.
	RunningUnixSeconds int64 `cbor:"5,keyasint,omitempty"`
}

// Class describes the class of a record.
type Class struct {
	Name string `cbor:"1,keyasint"`
	// Identity selects the tombstones that cover the class.
	Identity tombstone.Class `cbor:"2,keyasint"`
}

// partition describes the records of one class on one day.
type partition struct {
	ID    partitionID `cbor:"1,keyasint"`
	Class Class       `cbor:"2,keyasint"`
	// The partition has no record that any of ErasureCount erasures removes, of which LastErasureID is the newest.
	ErasureCount  int          `cbor:"3,keyasint,omitempty"`
	LastErasureID tombstone.ID `cbor:"4,keyasint,omitempty"`
}

// store holds one gateway's records and usage in a Pebble database. It is safe for concurrent use.
type store struct {
	database  *pebble.DB
	directory string
	logger    *slog.Logger
	// readTombstones calls its argument with the tombstones that the gateway knows.
	readTombstones func(func(*tombstone.Set))
	// failure is set once the database has become unusable, and failed is then closed.
	failure atomic.Pointer[error]
	failed  chan struct{}

	// purgeMutex makes a purge wait for the one in progress, which may have taken its notes.
	purgeMutex sync.Mutex
	// writeMutex admits one change at a time. It guards labelSets.
	writeMutex sync.Mutex
	labelSets  map[labelSetID]map[string]bool
	// mutex guards the copies of the stored descriptions, so that no query waits for a write. A change needs both mutexes.
	mutex      sync.Mutex
	info       storeInfo
	partitions map[partitionID]partition
}

// openStore loads the store in directory, or creates one with the creation time now. It replaces a damaged store with an empty one.
func openStore(directory string, now time.Time, readTombstones func(func(*tombstone.Set)), logger *slog.Logger) (*store, error) {
	newStore := func() *store {
		return &store{
			directory: directory, logger: logger, readTombstones: readTombstones, failed: make(chan struct{}),
			labelSets: map[labelSetID]map[string]bool{}, partitions: map[partitionID]partition{},
		}
	}
	if _, err := os.Stat(filepath.Join(directory, damageFlagName)); err != nil {
		s := newStore()
		if err := s.openDatabase(now); !pebble.IsCorruptionError(err) {
			return s, err
		}
	}
	logger.Error("the store of quality records is damaged, and is replaced with an empty one", slog.String("directory", directory))
	if err := os.RemoveAll(directory); err != nil {
		return nil, err
	}
	s := newStore()
	return s, s.openDatabase(now)
}

func (s *store) openDatabase(now time.Time) (err error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	s.database, err = pebble.Open(s.directory, &pebble.Options{
		// A fixed format keeps an upgrade of Pebble from changing the files.
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		MemTableSize:       memTableSize,
		CacheSize:          cacheSize,
		Cleaner:            removingCleaner{},
		Logger:             databaseLogger{s},
		EventListener:      &pebble.EventListener{DataCorruption: s.handleCorruption},
	})
	if err != nil {
		return err
	}
	if err = s.loadDescriptions(now); err == nil {
		err = s.recordUptime(now, true)
	}
	if err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

func (s *store) loadDescriptions(now time.Time) error {
	err := readValue(s.database, []byte{keyInfo}, func(value []byte) error { return cbor.Unmarshal(value, &s.info) })
	switch {
	case err != nil:
		return err
	case s.info.Version == 0:
		s.info = storeInfo{Version: storeVersion, CreatedUnixSeconds: now.Unix()}
		return s.database.Set([]byte{keyInfo}, encodeValue(&s.info), pebble.Sync)
	case s.info.Version != storeVersion:
		return fmt.Errorf("%s has format %d, expected %d", s.directory, s.info.Version, storeVersion)
	}
	return scanPrefix(s.database, []byte{keyPartition}, func(_, value []byte) error {
		var loaded partition
		err := cbor.Unmarshal(value, &loaded)
		s.partitions[loaded.ID] = loaded
		return err
	})
}

func (s *store) recordFailure(err error) {
	if s.failure.CompareAndSwap(nil, &err) {
		s.logger.Error("the store of quality records has failed", slog.Any("error", err))
		close(s.failed)
	}
}

func (s *store) handleCorruption(info pebble.DataCorruptionInfo) {
	s.recordFailure(errors.Join(info.Details, os.WriteFile(filepath.Join(s.directory, damageFlagName), nil, 0o600)))
}

func (s *store) getInfo() storeInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.info
}

// listPartitions returns the partitions for which isSelected is true.
func (s *store) listPartitions(isSelected func(*partition) bool) (selected []partition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.partitions {
		if isSelected(&p) {
			selected = append(selected, p)
		}
	}
	return selected
}

// change is one atomic write to a store.
type change struct {
	*pebble.Batch
	info storeInfo
	// partitions holds the new descriptions, and nil for each removed partition.
	partitions map[partitionID]*partition
	// mayBeLost lets the commit return before the change is on the disk.
	mayBeLost bool
}

// commitChange calls build, and makes what it has written durable unless it fails.
func (s *store) commitChange(build func(*change) error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	c := &change{Batch: s.database.NewIndexedBatch(), info: s.info, partitions: map[partitionID]*partition{}}
	defer c.Close()
	err := build(c)
	if c.info != s.info {
		err = errors.Join(err, c.Set([]byte{keyInfo}, encodeValue(&c.info), nil))
	}
	for id, changed := range c.partitions {
		if changed == nil {
			err = errors.Join(err, c.Delete(id.newKey(keyPartition), nil))
		} else {
			err = errors.Join(err, c.Set(id.newKey(keyPartition), encodeValue(changed), nil))
		}
	}
	if err != nil || c.Empty() {
		return err
	}
	if err := c.Commit(&pebble.WriteOptions{Sync: !c.mayBeLost}); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.info = c.info
	for id, changed := range c.partitions {
		if changed == nil {
			delete(s.partitions, id)
		} else {
			s.partitions[id] = *changed
		}
	}
	return nil
}

// encodeValue returns value as CBOR. The types of this package always have an encoding.
func encodeValue(value any) []byte {
	data, _ := cbor.Marshal(value)
	return data
}

// readValue calls decode with the value of key, if there is one.
func readValue(reader pebble.Reader, key []byte, decode func(value []byte) error) error {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(decode(value), closer.Close())
}

// scanRange calls visit for each key from start and below end. Its arguments are valid only during the call.
func scanRange(reader pebble.Reader, start, end []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func scanPrefix(reader pebble.Reader, prefix []byte, visit func(key, value []byte) error) error {
	return scanRange(reader, prefix, getPrefixEnd(prefix), visit)
}

// removingCleaner deletes obsolete files. Pebble keeps old write-ahead logs for reuse, with the erased records in them, unless its
// cleaner has the marker method of ArchiveCleaner.
type removingCleaner struct {
	pebble.DeleteCleaner
	contentsMarker
}

// contentsMarker embeds ArchiveCleaner one level deeper, so that the methods of DeleteCleaner take precedence.
type contentsMarker struct{ pebble.ArchiveCleaner }

// databaseLogger implements pebble.Logger.
type databaseLogger struct{ store *store }

func (databaseLogger) Infof(string, ...any) {}

func (l databaseLogger) Errorf(format string, values ...any) {
	l.store.logger.Error("error in the store of quality records", slog.String("text", fmt.Sprintf(format, values...)))
}

// Fatalf must not return. It blocks its goroutine, because a full or broken disk must not end a gateway that admits students.
func (l databaseLogger) Fatalf(format string, values ...any) {
	l.store.recordFailure(fmt.Errorf(format, values...))
	select {}
}

func getFreeSize(directory string) (uint64, error) {
	usage, err := vfs.Default.GetDiskUsage(directory)
	return usage.AvailBytes, err
}
