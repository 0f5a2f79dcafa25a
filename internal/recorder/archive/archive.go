// Package archive keeps a recorder's objects: it writes them to a Store, exchanges missing ones with the other recorders, replaces
// damaged ones, removes erased ones, and answers the gateways' queries. Unlike package recorder, it does I/O and has goroutines.
package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

const (
	messageQueueLength = 1024
	// storeTimeout bounds one write, and one round of maintenance.
	storeTimeout = 30 * time.Second
)

// Config describes an Archive.
type Config struct {
	Store Store
	// Spool is a local directory for the journal, and for the objects that wait for Store. With nil, those stay in memory.
	Spool *DirectoryStore
	// EarlierStore, if set, is the directory that was Store before a shared one replaced it.
	EarlierStore *DirectoryStore
	// IsShared says that all recorders write to Store, which keeps its own redundant copies.
	IsShared bool
	// GetPeers returns the archives of the other recorders. It and Mesh must be safe for concurrent use.
	GetPeers func() []link.Address
	Mesh     link.Mesh
	// Interval separates two rounds of maintenance, and two attempts at a write.
	Interval time.Duration
	Logger   *slog.Logger
}

// Stats describes an Archive.
type Stats struct {
	WrittenObjects, WrittenBytes, FailedWrites uint64
	// CopiedObjects came from a peer, and DamagedObjects failed verification.
	CopiedObjects, DamagedObjects uint64
	// SpooledObjects waited for the store on the local disk.
	SpooledObjects uint64
	// DroppedObjects, DroppedFragments and DroppedMessages met a full queue.
	DroppedObjects, DroppedFragments, DroppedMessages uint64
	// QueuedBytes is the size of the objects that are neither in the store nor in the spool.
	QueuedBytes int
}

// Status is what an Archive tells an operator.
type Status struct {
	Stats
	// WriteError is set while neither the store nor the spool takes an object.
	WriteError error
	// StoreErrors has the other lasting failures.
	StoreErrors []error
	// UnsavedSince has the classes of which an object is not known to be at every recorder, or in the shared store.
	UnsavedSince map[class.ID]time.Time
	// UnknownClasses lists the stored classes that the directory has not named to this process.
	UnknownClasses []class.ID
}

// Archive implements recorder.Archive. Its exported methods are safe for concurrent use.
type Archive struct {
	config Config
	// maxQueueSize is the constant, except in tests.
	maxQueueSize int
	messages     chan receivedMessage
	queries      chan receivedQuery
	// catalog describes the groups that queries have read, by directory.
	catalog *otter.Cache[string, *catalogEntry]
	// index and scrubQueue belong to the goroutine of Run. scrubQueue holds the groups that the current pass has yet to verify.
	index      map[class.ID]classIndex
	scrubQueue []groupID

	mutex  sync.Mutex
	status Status
	// isDeleted has the classes that the directory has named.
	isDeleted map[class.ID]bool
	// isCaptureFinished lacks the classes to which the recorder can still add objects.
	isCaptureFinished map[class.ID]bool
	// queued has the unwritten objects by path, and changedGroups the groups whose entry in index is outdated.
	queued        map[string]*queuedObject
	changedGroups map[groupID]bool
	// classQueues indexes queued. unspooled has its objects whose data is in memory, and newWrites those that no writer has got yet.
	classQueues map[class.ID]*classQueue
	unspooled   map[*queuedObject]bool
	newWrites   []*queuedObject
	writeWake   chan struct{}
	droppedAt   time.Time
	journal     journal
	// damaged has the cause of each stored object's damage, by path.
	damaged map[string]error
	// failures is indexed by the task's name.
	failures map[string]taskFailure
	// changedViews has the classes that may have too many objects of views.
	changedViews map[class.ID]bool
	// runningQueries has the queries that are not answered yet.
	runningQueries map[queryID]bool
	// erasures has the settings that erase something, and uncheckedErasures the classes that may still have such objects.
	erasures          map[class.ID]floordirectory.RecordingSettings
	uncheckedErasures map[class.ID]bool
	captions          map[class.ID]captionsVersion
	// removals has the classes whose store has not confirmed an erasure or a deletion. removalWake starts the next attempts.
	removals    map[class.ID]*PendingRemoval
	removalWake chan struct{}
}

// New returns an Archive, which works while Run does.
func New(config Config) *Archive {
	return &Archive{
		config: config, maxQueueSize: maxQueueSize, messages: make(chan receivedMessage, messageQueueLength),
		index: map[class.ID]classIndex{}, isDeleted: map[class.ID]bool{}, isCaptureFinished: map[class.ID]bool{},
		queued: map[string]*queuedObject{}, changedGroups: map[groupID]bool{},
		queries: make(chan receivedQuery, messageQueueLength), catalog: newCatalog(),
		erasures: map[class.ID]floordirectory.RecordingSettings{}, uncheckedErasures: map[class.ID]bool{},
		removals: map[class.ID]*PendingRemoval{}, removalWake: make(chan struct{}, 1),
		classQueues: map[class.ID]*classQueue{}, unspooled: map[*queuedObject]bool{}, writeWake: make(chan struct{}, 1),
		journal: newJournal(), damaged: map[string]error{}, failures: map[string]taskFailure{}, changedViews: map[class.ID]bool{},
		runningQueries: map[queryID]bool{}, captions: map[class.ID]captionsVersion{},
	}
}

// SetClassState allows copies of a class to be made, or has them removed.
func (a *Archive) SetClassState(id class.ID, isDeleted bool) {
	a.runLocked(func() { a.setClassState(id, isDeleted) })
}

// ResetClassStates makes each class unknown until the next SetClassState, unless it is deleted.
func (a *Archive) ResetClassStates() {
	a.runLocked(func() { maps.DeleteFunc(a.isDeleted, func(_ class.ID, isDeleted bool) bool { return !isDeleted }) })
}

// SetCaptureFinished sets recording.Reply.IsCaptureFinished of a class.
func (a *Archive) SetCaptureFinished(id class.ID, isFinished bool) {
	a.runLocked(func() { a.isCaptureFinished[id] = isFinished })
}

func (a *Archive) getClassState(id class.ID) (isDeleted, isKnown bool) {
	a.runLocked(func() { isDeleted, isKnown = a.isDeleted[id] })
	return isDeleted, isKnown
}

func (a *Archive) runLocked(access func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	access()
}

// Run works until ctx is canceled.
func (a *Archive) Run(ctx context.Context) error {
	defer a.catalog.StopAllGoroutines()
	var workers sync.WaitGroup
	defer workers.Wait()
	if a.config.Spool != nil {
		if err := errors.Join(a.loadSpool(ctx), a.loadJournal(ctx)); err != nil {
			return fmt.Errorf("load the spool: %w", err)
		}
		workers.Go(func() { a.writeJournal(ctx) })
		workers.Go(func() { a.maintainSpool(ctx) })
	}
	workers.Go(func() { a.writeObjects(ctx) })
	workers.Go(func() { a.answerQueries(ctx) })
	if a.config.IsShared {
		workers.Go(func() { a.maintainViews(ctx) })
	}
	workers.Go(func() { a.enforceErasures(ctx) })
	for ticks := time.Tick(a.config.Interval); ; {
		var err error
		select {
		case <-ticks:
			err = a.maintainStore(ctx)
		case received := <-a.messages:
			err = a.answerMessage(ctx, received.from, &received.message)
		case <-ctx.Done():
			return nil
		}
		if err != nil && ctx.Err() == nil {
			a.config.Logger.Warn("maintenance of recordings failed, and will be repeated", "error", err)
		}
	}
}
