// Package archive keeps a recorder's objects: it writes them to a Store, exchanges missing ones with the other recorders, replaces
// damaged ones, removes erased ones, and answers the gateways' queries. Unlike package recorder, it does I/O and has goroutines.
package archive

import (
	"context"
	"log/slog"
	"path"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const (
	// writerCount writes overlap, because each waits for a disk or an object store.
	writerCount = 16
	// The objects that wait for a failing store are bounded in number and in bytes.
	maxQueueLength, maxQueueSize = 1 << 16, 512 << 20
	messageQueueLength           = 1024
	// storeTimeout bounds one write, and one round of maintenance.
	storeTimeout = 30 * time.Second
)

// Config describes an Archive.
type Config struct {
	Store Store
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
	// DroppedObjects and DroppedMessages met a full queue.
	DroppedObjects, DroppedMessages uint64
	// QueuedBytes is the size of the objects that are not written yet.
	QueuedBytes int
}

// Status is what an Archive tells an operator.
type Status struct {
	Stats
	// WriteError is the result of the last write.
	WriteError error
	// UnsavedSince has the classes of which an object is not known to be at every recorder, or in the shared store.
	UnsavedSince map[class.ID]time.Time
	// UnknownClasses lists the stored classes that the directory has not named to this process.
	UnknownClasses []class.ID
}

type queuedObject struct {
	recording.Object
	classID  class.ID
	queuedAt time.Time
	// isTrimmed says that its writer has removed silenced speech, so that the store gets another path or none.
	isTrimmed bool
}

// Archive implements recorder.Archive. Its exported methods are safe for concurrent use.
type Archive struct {
	config   Config
	writes   chan *queuedObject
	messages chan receivedMessage
	queries  chan receivedQuery
	// catalog describes the groups that queries have read, by directory.
	catalog *otter.Cache[string, *catalogEntry]
	// index and scrubQueue belong to the goroutine of Run. scrubQueue holds the groups that the current pass has yet to verify.
	index      map[class.ID]classIndex
	scrubQueue []groupID

	// voiceMutex is held for reading while a voice is trimmed and written.
	voiceMutex sync.RWMutex

	mutex  sync.Mutex
	status Status
	// isDeleted has the classes that the directory has named.
	isDeleted map[class.ID]bool
	// queued has the unwritten objects by path, and changedGroups the groups whose entry in index is outdated.
	queued        map[string]*queuedObject
	changedGroups map[groupID]bool
	// erasures has the settings that erase something, and uncheckedErasures the classes that may still have such objects.
	erasures          map[class.ID]floordirectory.RecordingSettings
	uncheckedErasures map[class.ID]bool
	// removals has the classes whose store has not confirmed an erasure or a deletion. removalWake starts the next attempts.
	removals    map[class.ID]*PendingRemoval
	removalWake chan struct{}
}

// New returns an Archive, which works while Run does.
func New(config Config) *Archive {
	return &Archive{
		config: config, writes: make(chan *queuedObject, maxQueueLength), messages: make(chan receivedMessage, messageQueueLength),
		index: map[class.ID]classIndex{}, isDeleted: map[class.ID]bool{},
		queued: map[string]*queuedObject{}, changedGroups: map[groupID]bool{},
		queries: make(chan receivedQuery, messageQueueLength), catalog: newCatalog(),
		erasures: map[class.ID]floordirectory.RecordingSettings{}, uncheckedErasures: map[class.ID]bool{},
		removals: map[class.ID]*PendingRemoval{}, removalWake: make(chan struct{}, 1),
	}
}

// AddObject queues object for the store.
func (a *Archive) AddObject(id class.ID, object recording.Object) {
	// An object that cannot be decoded is stored as it is.
	object, _ = recording.RedactObject(object, a.getHiddenUsers(id))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.isDeleted[id] || a.queued[object.Path] != nil:
	case len(a.queued) == maxQueueLength || a.status.QueuedBytes+len(object.Data) > maxQueueSize:
		a.status.DroppedObjects++
	default:
		a.queued[object.Path] = &queuedObject{Object: object, classID: id, queuedAt: time.Now()}
		a.status.QueuedBytes += len(object.Data)
		a.writes <- a.queued[object.Path]
		a.catalog.Invalidate(path.Dir(object.Path))
	}
}

// SetClassState allows copies of a class to be made, or has them removed.
func (a *Archive) SetClassState(id class.ID, isDeleted bool) {
	a.runLocked(func() { a.setClassState(id, isDeleted) })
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

// GetStatus returns the current status, in which UnsavedSince is that of the last round of maintenance.
func (a *Archive) GetStatus() (status Status) {
	a.runLocked(func() { status = a.status })
	return status
}

// Run works until ctx is canceled.
func (a *Archive) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range writerCount {
		workers.Go(func() { a.writeObjects(ctx) })
	}
	for range answererCount {
		workers.Go(func() { a.answerQueries(ctx) })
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

func (a *Archive) writeObjects(ctx context.Context) {
	for {
		select {
		case object := <-a.writes:
			for !a.tryWrite(ctx, object) {
				select {
				case <-time.After(a.config.Interval):
				case <-ctx.Done():
					return
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// tryWrite reports whether object has left the queue. If its class is deleted during the write, the next round removes it.
func (a *Archive) tryWrite(ctx context.Context, object *queuedObject) bool {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var err error
	isDeleted, _ := a.getClassState(object.classID)
	if !isDeleted {
		err = a.writeObject(ctx, object)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.status.WriteError = err
	if err != nil {
		a.status.FailedWrites++
		return false
	}
	delete(a.queued, object.Path)
	if object.isTrimmed {
		a.catalog.Invalidate(path.Dir(object.Path))
	}
	a.status.QueuedBytes -= len(object.Data)
	if !isDeleted {
		a.status.WrittenObjects++
		a.status.WrittenBytes += uint64(len(object.Data))
		if _, hasErasure := a.erasures[object.classID]; hasErasure {
			a.uncheckedErasures[object.classID] = true
		}
		if !a.config.IsShared {
			a.changedGroups[groupID{object.classID, path.Dir(object.Path)}] = true
		}
	}
	return true
}
