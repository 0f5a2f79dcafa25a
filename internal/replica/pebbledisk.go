package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"zuhra.academy/classroom/internal/timeline"
)

// pebbleMemTableSize holds the log of several snapshot intervals, so most entries are deleted before
// they reach a table.
const pebbleMemTableSize = 32 << 20

// pebbleDisk is a Disk on Pebble. Each write and its fsync run on a goroutine of their own.
type pebbleDisk struct {
	database *pebble.DB
	writer   sync.WaitGroup
	// completions carries the result of each write to the driver, which then sets isDurable.
	completions chan error
	isDurable   bool
}

func openPebbleDisk(directory string, logger *slog.Logger) (*pebbleDisk, error) {
	database, err := pebble.Open(directory, &pebble.Options{
		// A fixed format keeps an upgrade of Pebble from changing the files.
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		MemTableSize:       pebbleMemTableSize,
		Logger:             libraryLogger{logger},
	})
	if err != nil {
		return nil, fmt.Errorf("open floor data directory %s: %w", directory, err)
	}
	return &pebbleDisk{database: database, completions: make(chan error, 1)}, nil
}

func (d *pebbleDisk) Load(visit func(key, value []byte) error) error {
	iterator, err := d.database.NewIter(nil)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func (d *pebbleDisk) StartWrite(_ timeline.Instant, mutations []Mutation) {
	d.isDurable = false
	d.writer.Go(func() { d.completions <- d.commitMutations(mutations) })
}

func (d *pebbleDisk) commitMutations(mutations []Mutation) error {
	batch := d.database.NewBatch()
	var err error
	for _, mutation := range mutations {
		if mutation.End == nil {
			err = errors.Join(err, batch.Set(mutation.Key, mutation.Value, nil))
		} else {
			err = errors.Join(err, batch.DeleteRange(mutation.Key, mutation.End, nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}

func (d *pebbleDisk) PollWrite(timeline.Instant) (bool, timeline.Instant) {
	return d.isDurable, timeline.Never
}

func (d *pebbleDisk) closeDatabase() error {
	d.writer.Wait()
	return d.database.Close()
}
