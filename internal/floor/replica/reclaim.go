package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

const (
	// reclaimInterval lets one flush cover several deletions, and the snapshot that follows each.
	reclaimInterval = time.Second
	// minReclaimSize exceeds the blocks at a range's two ends, which Pebble's estimate includes even if the range is empty.
	minReclaimSize = 4 * floor.ChunkSize
)

// spaceReclaimer compacts the ranges of deleted classes in the background. Pebble compacts only in response to writes, and a
// cluster with full disks refuses the large ones.
type spaceReclaimer struct {
	ballast *ballast
	// cancel is nil until startCompactions.
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex     sync.Mutex
	deletions []link.Mutation
	// deletedParts holds the end key of each deleted class's part, which has its board until the next snapshot replaces it.
	deletedParts map[string]bool
}

// addDeletions takes the committed mutations of one write. Calls must not overlap each other or stopCompactions.
func (r *spaceReclaimer) addDeletions(database *pebble.DB, mutations []link.Mutation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deletedParts == nil {
		r.deletedParts = make(map[string]bool)
	}
	for _, mutation := range mutations {
		isFileRange := mutation.End != nil && mutation.Key[0] == keyFile
		if isFileRange || r.deletedParts[string(mutation.End)] {
			r.deletions = append(r.deletions, mutation)
			delete(r.deletedParts, string(mutation.End))
		}
		// The range of a whole group has no class.
		if isFileRange && len(mutation.Key) >= partKeySize {
			r.deletedParts[string(newPartEndKey(floor.Group(mutation.Key[1]), floor.PartID(getKeyClass(mutation.Key))))] = true
		}
	}
	if len(r.deletions) > 0 && r.cancel == nil {
		r.startCompactions(database, nil)
	}
}

// startCompactions first queues those of deletedRanges whose compaction an earlier process has not finished.
func (r *spaceReclaimer) startCompactions(database *pebble.DB, deletedRanges []link.Mutation) {
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(context.Background())
	r.running.Go(func() {
		r.runCompactions(ctx, database, slices.DeleteFunc(deletedRanges, func(deletion link.Mutation) bool {
			return ctx.Err() != nil || !hasUnreclaimedSpace(ctx, database, deletion)
		}))
	})
}

// needsSpaceForDeletions reports whether a deletion waits for its compaction, and less than a full ballast is free.
func (d *pebbleDisk) needsSpaceForDeletions() bool {
	r := &d.reclaimer
	r.mutex.Lock()
	hasDeletions := len(r.deletions) > 0 || r.ballast.isReclaiming.Load()
	r.mutex.Unlock()
	if !hasDeletions {
		return false
	}
	usage, err := d.files.GetDiskUsage(d.directory)
	return err == nil && usage.AvailBytes < uint64(r.ballast.maxSize)
}

func (r *spaceReclaimer) runCompactions(ctx context.Context, database *pebble.DB, due []link.Mutation) {
	for {
		r.mutex.Lock()
		due, r.deletions = append(due, r.deletions...), nil
		r.ballast.isReclaiming.Store(len(due) > 0)
		r.mutex.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-time.After(reclaimInterval):
		}
		if len(due) > 0 {
			due = compactRanges(ctx, database, due)
		}
	}
}

// compactRanges returns the deletions that need another attempt. Pebble reports their errors to its event listener.
func compactRanges(ctx context.Context, database *pebble.DB, deletions []link.Mutation) (failed []link.Mutation) {
	flushed, err := database.AsyncFlush()
	if err != nil {
		return deletions
	}
	select {
	case <-ctx.Done():
		return deletions
	case <-flushed:
	}
	for _, deletion := range deletions {
		size, err := database.EstimateDiskUsage(deletion.Key, deletion.End)
		if err == nil && size >= minReclaimSize && ctx.Err() == nil {
			err = database.Compact(ctx, deletion.Key, deletion.End, true)
		}
		if err != nil {
			failed = append(failed, deletion)
		}
	}
	return failed
}

// stopCompactions must precede the closing of the database.
func (r *spaceReclaimer) stopCompactions() {
	if r.cancel != nil {
		r.cancel()
		r.running.Wait()
	}
}
