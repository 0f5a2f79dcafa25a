package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

const (
	// writerCount writes of one writeLane overlap, because each waits for a disk or an object store.
	writerCount = 4
	// maxVoiceWriteCount covers the two lanes in which the voices of a class are written.
	maxVoiceWriteCount = 2 * writerCount
	// maxQueueLength objects are about two hours of 40 classes. maxQueueSize bounds the bytes of those that are not in the spool.
	maxQueueLength, maxQueueSize = 1 << 19, 512 << 20
	// Video cannot use the last 1/reserveDivisor of either limit, so audio and events outlast it.
	reserveDivisor = 8
)

var (
	errQueueFull    = errors.New("the queue of unwritten objects is full")
	errClassDeleted = errors.New("the class is deleted")
)

// queuedObject is an object that the store does not have yet. Archive.mutex guards Data and err.
type queuedObject struct {
	// Data is nil once the object is in the spool.
	recording.Object
	classID  class.ID
	queuedAt time.Time
	// isOriginal says that this recorder has captured the object, so that no store may have it. A copy from a peer is in that peer's.
	isOriginal bool
	// journalGeneration is the oldest file of the journal that can have a part of the object.
	journalGeneration int
	// err is the result of the last attempt to write the object to the store.
	err error
	// isTrimmed says that its writer has removed silenced speech, so that the store gets another path or none.
	isTrimmed bool

	// spoolMutex is held while the object's file in the spool is written or removed, and guards the two flags.
	spoolMutex           sync.Mutex
	mayBeSpooled, isDone bool
}

// classQueue exists while a class has queued objects.
type classQueue struct {
	// groups has their paths by directory.
	groups map[string]map[string]bool
	// uncheckedMutes has those of TrackMutes that writeQueuedUnmutes has not handled.
	uncheckedMutes map[*queuedObject]bool
	// voiceWrites counts the voices that are being trimmed and written.
	voiceWrites *semaphore.Weighted
}

// writeLane separates the writes that can stall for different reasons.
type writeLane struct {
	classID class.ID
	// mayReadCatalog is set for the tracks that writeObject compares with stored objects.
	mayReadCatalog bool
	hasFailed      bool
}

// AddObject queues a captured object for the store, and returns false if the queue has no room for it.
func (a *Archive) AddObject(id class.ID, object recording.Object) bool {
	_, err := a.queueObject(id, object, true)
	return !errors.Is(err, errQueueFull)
}

func (a *Archive) queueObject(id class.ID, object recording.Object, isOriginal bool) (*queuedObject, error) {
	// An object that cannot be decoded is stored as it is.
	object, _ = recording.RedactObject(object, a.getHiddenUsers(id))
	key, _ := recording.ParsePath(object.Path)
	maxLength, maxSize := maxQueueLength, a.maxQueueSize
	if _, isVideo := key.Track.GetLayer(); isVideo {
		maxLength, maxSize = maxLength-maxLength/reserveDivisor, maxSize-maxSize/reserveDivisor
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.isDeleted[id]:
		return nil, errClassDeleted
	case a.queued[object.Path] != nil:
	case len(a.queued) >= maxLength || a.status.QueuedBytes+len(object.Data) > maxSize:
		a.status.DroppedObjects++
		a.droppedAt = time.Now()
		return nil, errQueueFull
	default:
		a.insertObject(&queuedObject{
			Object: object, classID: id, isOriginal: isOriginal, journalGeneration: a.journal.getFirstGeneration(key),
		})
	}
	return a.queued[object.Path], nil
}

// insertObject requires the mutex.
func (a *Archive) insertObject(object *queuedObject) {
	if a.queued[object.Path] != nil {
		return
	}
	if a.classQueues[object.classID] == nil {
		a.classQueues[object.classID] = &classQueue{
			groups: map[string]map[string]bool{}, voiceWrites: semaphore.NewWeighted(maxVoiceWriteCount),
			uncheckedMutes: map[*queuedObject]bool{},
		}
	}
	if key, _ := recording.ParsePath(object.Path); key.Track == recording.TrackMutes {
		a.classQueues[object.classID].uncheckedMutes[object] = true
	}
	groups, directory := a.classQueues[object.classID].groups, path.Dir(object.Path)
	if groups[directory] == nil {
		groups[directory] = map[string]bool{}
	}
	object.queuedAt, a.queued[object.Path], groups[directory][object.Path] = time.Now(), object, true
	if !object.mayBeSpooled {
		a.unspooled[object] = true
		a.status.QueuedBytes += len(object.Data)
	}
	a.catalog.Invalidate(directory)
	a.newWrites = append(a.newWrites, object)
	sendWake(a.writeWake)
}

// hasUnstoredObjects reports whether an object that this recorder has captured of the class id is neither in the store nor in the spool.
func (a *Archive) hasUnstoredObjects(id class.ID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for object := range a.unspooled {
		if object.classID == id && object.isOriginal {
			return true
		}
	}
	return false
}

// releaseData requires the mutex.
func (a *Archive) releaseData(object *queuedObject) {
	delete(a.unspooled, object)
	a.status.QueuedBytes -= len(object.Data)
	object.Data = nil
}

// deleteObject requires the mutex.
func (a *Archive) deleteObject(object *queuedObject) {
	a.releaseData(object)
	delete(a.queued, object.Path)
	delete(a.classQueues[object.classID].uncheckedMutes, object)
	groups, directory := a.classQueues[object.classID].groups, path.Dir(object.Path)
	if delete(groups[directory], object.Path); len(groups[directory]) == 0 {
		delete(groups, directory)
	}
	if len(groups) == 0 {
		delete(a.classQueues, object.classID)
	}
}

func sendWake(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// writeObjects runs until ctx is canceled.
func (a *Archive) writeObjects(ctx context.Context) {
	writers := newLanes[writeLane](writerCount)
	defer writers.workers.Wait()
	for {
		select {
		case <-a.writeWake:
		case <-ctx.Done():
			return
		}
		var objects []*queuedObject
		a.runLocked(func() { objects, a.newWrites = a.newWrites, nil })
		for _, object := range objects {
			key, _ := recording.ParsePath(object.Path)
			_, isVoice := key.Track.GetGrant()
			mayReadCatalog := isVoice || key.Track == recording.TrackEvents || key.Track == recording.TrackMutes
			a.scheduleWrite(ctx, writers, writeLane{classID: object.classID, mayReadCatalog: mayReadCatalog}, object)
		}
	}
}

// scheduleWrite moves an object whose write fails to the end of a lane in which each attempt that fails is followed by a pause.
func (a *Archive) scheduleWrite(ctx context.Context, writers *lanes[writeLane], lane writeLane, object *queuedObject) {
	writers.addTask(lane, func() {
		if ctx.Err() != nil || a.tryWrite(ctx, object) {
			return
		}
		if lane.hasFailed {
			select {
			case <-time.After(a.config.Interval):
			case <-ctx.Done():
			}
		}
		lane.hasFailed = true
		a.scheduleWrite(ctx, writers, lane, object)
	})
}

// tryWrite reports whether object has left the queue. If its class is deleted during the write, the next round removes it.
func (a *Archive) tryWrite(ctx context.Context, object *queuedObject) bool {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	isDeleted, _ := a.getClassState(object.classID)
	var content recording.Object
	var err error
	isWritten := false
	if !isDeleted {
		if content, err = a.readQueuedObject(ctx, object); err == nil {
			object.isTrimmed, err = a.writeObject(ctx, object.classID, content)
			isWritten = err == nil
		} else if errors.Is(err, fs.ErrNotExist) {
			// An operator has removed its file from the spool.
			err = nil
		}
	}
	if err == nil {
		err = a.removeFromSpool(ctx, object)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	object.err = err
	if err != nil {
		a.status.FailedWrites++
		return false
	}
	a.deleteObject(object)
	if object.isTrimmed || !isWritten {
		a.catalog.Invalidate(path.Dir(object.Path))
	}
	if isWritten {
		a.recordWrite(object.classID, content)
	}
	return true
}

// recordWrite requires the mutex.
func (a *Archive) recordWrite(id class.ID, object recording.Object) {
	a.status.WrittenObjects++
	a.status.WrittenBytes += uint64(len(object.Data))
	if a.damaged[object.Path] != nil {
		delete(a.damaged, object.Path)
		a.catalog.Invalidate(path.Dir(object.Path))
	}
	if _, hasErasure := a.erasures[id]; hasErasure {
		a.uncheckedErasures[id] = true
	}
	if key, _ := recording.ParsePath(object.Path); key.Track == recording.TrackViews {
		a.changedViews[id] = true
	}
	if !a.config.IsShared {
		a.changedGroups[groupID{id, path.Dir(object.Path)}] = true
	}
}
