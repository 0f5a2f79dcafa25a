// Package erasure removes students from classes, and keeps every erasure and deletion in force through a restore of floor control.
//
// An erasure first commits a tombstone in the directory, and then searches every store of every class. Gateways copy the tombstones to
// the disks of all floor nodes and gateways. After a rollback they merge those copies into the directory, which repeats the deletions and
// the erasures from recordings. They repeat the erasures from the classes' files themselves, and omit the students from replies until then.
package erasure

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
)

// Timeout covers the erasure from the largest classes.
const Timeout = 2 * time.Minute

// Floor is the part of floor control that an erasure uses. gateway.Directory documents the methods.
type Floor interface {
	RunCommand(ctx context.Context, command directory.Command) (directory.Result, error)
	ListEndedClasses(ctx context.Context, query directory.EndedQuery) ([]directory.ClassRecord, error)
	SetRecording(ctx context.Context, record directory.ClassRecord) (directory.ClassRecord, error)
	ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error)
	ReadFile(ctx context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error)
	ReleaseEvents(ctx context.Context, route link.ClassRoute) error
	CommitErasure(ctx context.Context, route link.ClassRoute, erasure floor.Erasure) error
}

// Config describes an Eraser.
type Config struct {
	Floor      Floor
	Recorders  *replay.Recorders
	QueryNode  func(ctx context.Context, node link.NodeID, query status.Query) (*status.Report, error)
	GetCluster func() *config.Cluster
	// GetLogEpoch returns the newest known log epoch of a shard, or of floor.DirectoryGroup, and whether it is confirmed.
	GetLogEpoch func(shard uint8) (epoch link.LogEpoch, isCurrent bool)
	GetTime     func() time.Time
	// HandleChange follows each change of a class that no request has caused.
	HandleChange func()
	// LedgerDirectory holds the erasures that a gateway has kept before disk format 10, if it exists.
	LedgerDirectory string
	Logger          *slog.Logger
}

// Eraser is a gateway's part in erasures and deletions. It is safe for concurrent use.
type Eraser struct {
	config Config
	// repetitions has the repeatInClass that readers wait for, by class ID.
	repetitions singleflight.Group

	mutex      sync.Mutex
	tombstones tombstone.Set
	// loadedEpochs has the log epoch of each shard that was known before tombstones last got all of the directory's.
	loadedEpochs map[uint8]link.LogEpoch
	// isImported is set once the directory has the erasures in Config.LedgerDirectory.
	isImported bool
	// cutoffChecks has the checks of the classes in which this gateway has repeated every erasure with a cutoff.
	cutoffChecks map[class.ID]uint64
	// importProblem and copyProblems describe the last failures.
	importProblem string
	copyProblems  []string
}

// New returns an Eraser, which needs Run.
func New(eraserConfig Config) *Eraser {
	return &Eraser{config: eraserConfig, cutoffChecks: map[class.ID]uint64{}}
}

func (e *Eraser) runLocked(access func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	access()
}

// LoadTombstones adds the directory's tombstones to this gateway's. It fails while the directory may lack some after a rollback.
func (e *Eraser) LoadTombstones(ctx context.Context) error {
	_, err := e.loadTombstones(ctx)
	return err
}

// ReadTombstones calls read with this gateway's tombstones, which read must not retain.
func (e *Eraser) ReadTombstones(read func(*tombstone.Set)) {
	e.runLocked(func() { read(&e.tombstones) })
}

// listShardEpochs returns the newest known log epoch of each shard.
func (e *Eraser) listShardEpochs() []link.LogEpoch {
	epochs := make([]link.LogEpoch, len(e.config.GetCluster().Floor.Shards))
	for shard := range epochs {
		epochs[shard], _ = e.config.GetLogEpoch(uint8(shard))
	}
	return epochs
}

// addTombstones commits tombstones, which have no IDs, in the directory.
func (e *Eraser) addTombstones(ctx context.Context, tombstones ...*tombstone.Tombstone) (err error) {
	for len(tombstones) > 0 && err == nil {
		request := tombstone.Request{Added: tombstone.TakePage(tombstones)}
		_, err = e.config.Floor.RunCommand(ctx, directory.Command{Operation: directory.OperationAddTombstones, Tombstones: request})
		tombstones = tombstones[len(request.Added):]
	}
	return err
}

// RevokeDeletions lets a later restore bring back the class id and, if includesRecording is set, its recording. It reports whether such
// a deletion was in force.
func (e *Eraser) RevokeDeletions(ctx context.Context, id class.ID, includesRecording bool) (isRevoked bool, err error) {
	if _, err := e.loadTombstones(ctx); err != nil {
		return false, err
	}
	var removals tombstone.Removals
	e.runLocked(func() { removals = e.tombstones.GetRemovals(id) })
	var revocations []*tombstone.Tombstone
	addRevocation := func(kind tombstone.Kind, through tombstone.ID) {
		if through != 0 {
			revocations = append(revocations, &tombstone.Tombstone{Kind: kind, Classes: []class.ID{id}, Through: through})
		}
	}
	addRevocation(tombstone.KindClassUndeletion, removals.ClassDeletionID)
	if includesRecording {
		addRevocation(tombstone.KindRecordingUndeletion, removals.RecordingDeletionID)
	}
	return len(revocations) > 0, e.addTombstones(ctx, revocations...)
}
