package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/recording"
)

// The journal is a series of files in the spool with the fragments of the segments that are still open. A fragment is appended on
// arrival, so it survives the end of the process. Each file is synced after Config.Interval, which bounds what a power loss takes.
// A file is removed once all its fragments are in objects that the store or the spool has.

const (
	journalDirectory = "journal"
	// maxJournalBufferSize bounds the fragments that wait for a stalled disk, and maxJournalSyncCount the files that do.
	maxJournalBufferSize, maxJournalSyncCount = 64 << 20, 16
	// noGeneration is the journalGeneration of an object that has no part in the journal.
	noGeneration = math.MaxInt
)

// journal is guarded by Archive.mutex. A generation numbers a file of this process from 1. The files of earlier processes have 0.
type journal struct {
	// buffer holds records for the file of generation.
	buffer     []byte
	generation int
	// openSegments has the generation of each open segment's first fragment.
	openSegments map[recording.Key]int
	// files has the generations by path.
	files map[string]int
	wake  chan struct{}
}

func newJournal() journal {
	return journal{generation: 1, openSegments: map[recording.Key]int{}, files: map[string]int{}, wake: make(chan struct{}, 1)}
}

func (j *journal) getFirstGeneration(key recording.Key) int {
	if generation, isOpen := j.openSegments[key]; isOpen {
		return generation
	}
	return noGeneration
}

// AddFragment keeps data, which is an object with a part of the segment at key, until ReleaseFragments.
func (a *Archive) AddFragment(key recording.Key, data []byte) {
	if a.config.Spool == nil {
		return
	}
	fragment := recording.NewObject(key, data)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j := &a.journal
	if a.isDeleted[key.Class] {
		return
	}
	if len(j.buffer) > maxJournalBufferSize {
		a.status.DroppedFragments++
		return
	}
	j.buffer = recording.AppendFragment(j.buffer, fragment)
	j.openSegments[key] = min(j.getFirstGeneration(key), j.generation)
	sendWake(j.wake)
}

// ReleaseFragments follows the AddObject of the segment at key.
func (a *Archive) ReleaseFragments(key recording.Key) {
	a.runLocked(func() { delete(a.journal.openSegments, key) })
}

// loadJournal queues the segments that an earlier process has left open. A file that cannot be read stays, and is reported.
func (a *Archive) loadJournal(ctx context.Context) error {
	paths, err := a.config.Spool.ListDirectory(ctx, journalDirectory)
	var fragments []recording.Object
	for _, filePath := range paths {
		file, readErr := a.config.Spool.ReadObject(ctx, filePath)
		fragments = append(fragments, recording.DecodeFragments(file.Data)...)
		if a.reportTaskResult("recovery of "+path.Join(SpoolDirectory, filePath), time.Now(), readErr); readErr == nil {
			a.runLocked(func() { a.journal.files[filePath] = 0 })
		}
	}
	for _, object := range recording.JoinFragments(fragments) {
		key, _ := recording.ParsePath(object.Path)
		a.runLocked(func() { a.insertObject(&queuedObject{Object: object, classID: key.Class}) })
	}
	return err
}

// writeJournal runs until ctx is canceled.
func (a *Archive) writeJournal(ctx context.Context) {
	var syncs errgroup.Group
	syncs.SetLimit(maxJournalSyncCount)
	// Each sync reports its own result.
	defer func() { _ = syncs.Wait() }()
	var file vfs.File
	var buffer []byte
	var err error
	for ticks := time.Tick(a.config.Interval); ctx.Err() == nil; {
		isLastWrite, generation := true, 0
		select {
		case <-a.journal.wake:
			isLastWrite = false
		case <-ticks:
		case <-ctx.Done():
		}
		a.runLocked(func() {
			buffer, a.journal.buffer, generation = a.journal.buffer, buffer[:0], a.journal.generation
			if isLastWrite {
				a.journal.generation++
			}
		})
		if len(buffer) > 0 && file == nil && err == nil {
			file, err = a.createJournalFile(generation)
		}
		// No record follows a failed write in the same file, because it could not be decoded.
		if len(buffer) > 0 && err == nil {
			_, err = file.Write(buffer)
		}
		if isLastWrite || ctx.Err() != nil {
			finished, writeErr := file, err
			syncs.Go(func() error {
				a.reportTaskResult("journal", time.Now(), errors.Join(writeErr, a.closeJournalFile(finished)))
				return nil
			})
			file, err = nil, nil
		}
	}
}

func (a *Archive) createJournalFile(generation int) (vfs.File, error) {
	spool, filePath := a.config.Spool, path.Join(journalDirectory, fmt.Sprint(generation, "-", rand.Text()))
	if err := durable.CreateDirectory(spool.files, spool.resolvePath(journalDirectory)); err != nil {
		return nil, err
	}
	file, err := spool.files.Create(spool.resolvePath(filePath), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	a.runLocked(func() { a.journal.files[filePath] = generation })
	return file, nil
}

// closeJournalFile accepts nil.
func (a *Archive) closeJournalFile(file vfs.File) error {
	if file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(a.config.Spool.files, a.config.Spool.resolvePath(journalDirectory)))
}

// trimJournal removes the files that nothing needs.
func (a *Archive) trimJournal() (err error) {
	var unneeded map[string]int
	a.runLocked(func() {
		oldestNeeded := a.journal.generation
		for _, generation := range a.journal.openSegments {
			oldestNeeded = min(oldestNeeded, generation)
		}
		for object := range a.unspooled {
			oldestNeeded = min(oldestNeeded, object.journalGeneration)
		}
		unneeded = maps.Clone(a.journal.files)
		maps.DeleteFunc(unneeded, func(_ string, generation int) bool { return generation >= oldestNeeded })
	})
	for filePath := range unneeded {
		removeErr := a.config.Spool.RemoveAll(context.Background(), filePath)
		if err = errors.Join(err, removeErr); removeErr == nil {
			a.runLocked(func() { delete(a.journal.files, filePath) })
		}
	}
	return err
}
