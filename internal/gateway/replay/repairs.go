package replay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const (
	// repairTimeout covers reading every event of a long recording from an object store, repairSegmentCount segments at a time.
	repairTimeout      = 5 * time.Minute
	repairSegmentCount = 32
	// maxRepairPointCount points take about 100 MB.
	maxRepairPointCount = 1 << 24
)

// ReadFinalBoard returns the board of an ended class from floor control.
type ReadFinalBoard func(ctx context.Context, record *floordirectory.ClassRecord) (recording.FinalBoard, error)

// repairKey changes with everything that a repair is derived from.
type repairKey struct {
	classID    class.ID
	epoch      link.LogEpoch
	entryCount uint32
	isFinal    bool
}

func newRepairCache() *otter.Cache[repairKey, *recording.StrokeRepair] {
	return otter.Must(&otter.Options[repairKey, *recording.StrokeRepair]{
		MaximumWeight: maxRepairPointCount, ExpiryCalculator: otter.ExpiryAccessing[repairKey, *recording.StrokeRepair](10 * time.Minute),
		Weigher: func(_ repairKey, repair *recording.StrokeRepair) uint32 {
			return uint32(min(repair.PointCount, maxRepairPointCount/4))
		},
	})
}

// loadRepairs returns a repair for each log epoch that has checkpoints of format 1.
func (l *Library) loadRepairs(
	ctx context.Context, record *floordirectory.ClassRecord, loaded *index, hasEnded bool,
) (map[link.LogEpoch]*recording.StrokeRepair, error) {
	repairs := map[link.LogEpoch]*recording.StrokeRepair{}
	epochs := slices.Sorted(maps.Keys(loaded.summaries))
	for index, epoch := range epochs {
		summary := loaded.summaries[epoch]
		if summary.LastPartialCheckpoint == 0 {
			continue
		}
		key := repairKey{classID: record.Route.ID, epoch: epoch, isFinal: hasEnded && index == len(epochs)-1}
		for _, run := range summary.EventRuns {
			// The later entries of a running class do not change the repair.
			if last := uint32(summary.LastPartialCheckpoint); run.First <= last {
				key.entryCount += min(run.Last, last) + 1 - run.First
			}
		}
		repair, err := loadShared(ctx, l.repairs, key, repairTimeout, func(ctx context.Context) (*recording.StrokeRepair, error) {
			return l.buildRepair(ctx, &fileBuilder{l.recorders, record, loaded}, key)
		})
		if err != nil {
			return nil, err
		}
		repairs[epoch] = repair
	}
	return repairs, nil
}

func (l *Library) buildRepair(ctx context.Context, builder *fileBuilder, key repairKey) (_ *recording.StrokeRepair, err error) {
	var final recording.FinalBoard
	if key.isFinal {
		if final, err = l.readFinalBoard(ctx, builder.record); err != nil {
			return nil, errors.Join(ErrUnavailable, err)
		}
	}
	var entries []recording.Entry
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(builder.summaries[key.epoch].Objects)), repairSegmentCount) {
		part, err := builder.readPart(ctx, key.epoch, numbers, recording.TrackEvents)
		if err != nil {
			return nil, err
		}
		entries = append(entries, part.Entries...)
	}
	return recording.BuildStrokeRepair(entries, final)
}
