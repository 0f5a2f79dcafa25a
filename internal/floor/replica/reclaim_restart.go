package replica

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// listDeletedRanges returns the key ranges of the files and the part of each deleted class.
func (n *Node) listDeletedRanges() (ranges []link.Mutation) {
	for _, g := range n.groups {
		shard, isShard := g.machine.(shardMachine)
		if !isShard {
			continue
		}
		for _, id := range g.machine.ListParts(0) {
			if shard.HasDeletedFiles(id) {
				ranges = append(ranges,
					link.Mutation{Key: newFileKey(g.id, class.ID(id), 0), End: newFileKey(g.id, class.ID(id), floor.FirstAuditFile)},
					link.Mutation{Key: newPartKey(g.id, id), End: newPartEndKey(g.id, id)})
			}
		}
	}
	return ranges
}

// resumeDeletions must precede the first write to a store that has deletedRanges.
func (r *spaceReclaimer) resumeDeletions(database *pebble.DB, deletedRanges []link.Mutation) {
	if len(deletedRanges) > 0 && r.cancel == nil {
		r.startCompactions(database, deletedRanges)
	}
}

// hasUnreclaimedSpace reports whether the range of deletion is large and still has its tombstone. Pebble's estimate alone also
// counts a block of each table that merely spans the range.
func hasUnreclaimedSpace(ctx context.Context, database *pebble.DB, deletion link.Mutation) bool {
	if size, err := database.EstimateDiskUsage(deletion.Key, deletion.End); err != nil || size < minReclaimSize {
		return false
	}
	err := database.ScanInternal(ctx, block.CategoryUnknown, deletion.Key, deletion.End,
		func(*pebble.InternalKey, pebble.LazyValue, pebble.IteratorLevel) error { return nil },
		func(_, _ []byte, _ pebble.SeqNum) error { return errScanComplete }, nil, nil, nil)
	return errors.Is(err, errScanComplete)
}
