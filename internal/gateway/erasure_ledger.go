package gateway

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const ledgerFileSuffix = ".erasure"

// erasureKind says what a ledgerEntry has erased.
type erasureKind uint8

const (
	erasureFromEndedClass erasureKind = iota
	// erasureBeforeStart spares what the student has added to the lesson since.
	erasureBeforeStart
	// erasureOfVoice adds to a recording's ErasedUsers, and erasureOfName to its HiddenUsers.
	erasureOfVoice
	erasureOfName
	// erasureFromDeletedClasses applies to those of ledgerEntry.Classes in which a restore brings the student back.
	erasureFromDeletedClasses
	// erasureFromEarlierEpochs applies to the classes of a shard that a rollback had dropped or reverted at the time of the erasure.
	erasureFromEarlierEpochs
)

// isInDirectory reports whether the Route.Shard of an entry of kind k is floor.DirectoryGroup.
func (k erasureKind) isInDirectory() bool { return k == erasureOfVoice || k == erasureOfName }

// selectList returns the list of settings to which an entry of kind k adds, if k.isInDirectory.
func (k erasureKind) selectList(settings *directory.RecordingSettings) *[]class.UserID {
	if k == erasureOfVoice {
		return &settings.ErasedUsers
	}
	return &settings.HiddenUsers
}

// ledgerEntry is the erasure of one student from one class.
type ledgerEntry struct {
	Name string `cbor:"1,keyasint"`
	// Route has the last log epoch of its shard in which the erasure is known to hold.
	Route  link.ClassRoute  `cbor:"2,keyasint"`
	Digest floor.UserDigest `cbor:"3,keyasint"`
	Kind   erasureKind      `cbor:"4,keyasint,omitempty"`
	// Listed is the hash that the recording's settings list, if Kind.isInDirectory.
	Listed class.UserID `cbor:"5,keyasint,omitempty"`
	// Cutoff is set unless Kind.isInDirectory.
	Cutoff floor.ErasureCutoff `cbor:"6,keyasint,omitzero"`
	// Classes is set for erasureFromDeletedClasses.
	Classes []class.ID `cbor:"7,keyasint,omitempty"`
	// UnixSeconds is the time of the erasure, unless Kind.isInDirectory.
	UnixSeconds uint32 `cbor:"9,keyasint,omitempty"`
	// ClassEpoch is the log epoch of the class's shard at an erasure whose Kind.isInDirectory.
	ClassEpoch link.LogEpoch `cbor:"10,keyasint,omitempty"`
	// Course limits an erasureFromEarlierEpochs, unless it is empty.
	Course string `cbor:"11,keyasint,omitempty"`
}

// getFileName identifies e regardless of its log epoch.
func (e *ledgerEntry) getFileName() string {
	classes := sha256.Sum256(fmt.Append(nil, e.Classes))
	if e.Kind == erasureFromEarlierEpochs {
		classes = sha256.Sum256(fmt.Appendf(nil, "%d/%s", e.Route.Shard, e.Course))
	}
	return fmt.Sprintf("%x-%d-%d-%d-%x%s", e.Digest, e.Kind, e.Cutoff.Generation, e.ClassEpoch, classes[:8], ledgerFileSuffix)
}

// isMissingFrom reports whether e belongs in the recording's settings of record, which lack it.
func (e *ledgerEntry) isMissingFrom(record *directory.ClassRecord) bool {
	isDeleted := record.IsDeleted || e.Kind == erasureOfVoice && record.Recording.IsDeleted
	listed := *e.Kind.selectList(&record.Recording)
	// The lists of the recordings' format 1 have the IDs themselves.
	isErasedUser := func(user class.UserID) bool { return floor.ComputeUserDigest(e.Route.ID, user) == e.Digest }
	return e.Kind.isInDirectory() && !isDeleted && !slices.Contains(recording.SelectForEpoch(listed, e.ClassEpoch), e.Listed) &&
		!slices.ContainsFunc(listed, isErasedUser)
}

// erasureLedger keeps the erasures of all gateways on this one's disk, which no restore of floor control rolls back. Each
// entry is one file. It is safe for concurrent use.
type erasureLedger struct {
	directory string
	// hasNewCopies is set when an entry is added or changed, which can be from before a restore.
	hasNewCopies atomic.Bool
	// mutex separates the writes of one entry, and guards newEntries, whose keys are file names.
	mutex      sync.Mutex
	newEntries map[string]ledgerEntry
	// index has the entries of the files. It is written under mutex, and is complete after loadOnce.
	index    ledgerIndex
	loadOnce sync.Once
}

func (l *erasureLedger) getPath(entry ledgerEntry) string {
	return filepath.Join(l.directory, entry.getFileName())
}

// listClassEntries reads the disk only at its first call. The caller must not modify the result.
func (l *erasureLedger) listClassEntries(id class.ID) []ledgerEntry {
	l.loadOnce.Do(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		// repeatErasures logs the errors of a read.
		entries, _ := l.readEntries()
		for _, entry := range entries {
			l.index.setEntry(entry)
		}
	})
	return l.index.listEntries(id)
}

// addEntry writes an erasure that this gateway has decided on, and keeps it for takeNewEntries.
func (l *erasureLedger) addEntry(entry ledgerEntry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A file that cannot be read counts as changed.
	previous, _ := os.ReadFile(l.getPath(entry))
	if err := l.writeEntryLocked(entry); err != nil {
		return fmt.Errorf("store the erasure on the gateway's disk: %w", err)
	}
	if l.newEntries == nil {
		l.newEntries = map[string]ledgerEntry{}
	}
	l.newEntries[entry.getFileName()] = entry
	// Each attempt of a pending repetition adds the same entries, which must not start the next attempt.
	if !bytes.Equal(previous, floor.EncodeBody(&entry)) {
		l.hasNewCopies.Store(true)
	}
	return nil
}

func (l *erasureLedger) takeNewEntries() (entries []ledgerEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries, l.newEntries = slices.Collect(maps.Values(l.newEntries)), nil
	return entries
}

// addCopies writes those of entries that the ledger lacks.
func (l *erasureLedger) addCopies(entries []ledgerEntry) (err error) {
	for _, entry := range entries {
		if _, statErr := os.Stat(l.getPath(entry)); statErr != nil {
			err = errors.Join(err, l.writeEntry(entry))
			l.hasNewCopies.Store(true)
		}
	}
	return err
}

// listFiles returns the names of the entries' files in ascending order, also with an error.
func (l *erasureLedger) listFiles() (names []string, err error) {
	files, err := os.ReadDir(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) == ledgerFileSuffix {
			names = append(names, file.Name())
		}
	}
	return names, err
}

// computeDigest disregards the entries' log epochs, which each gateway advances by itself.
func (l *erasureLedger) computeDigest() (string, error) {
	names, err := l.listFiles()
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(names, "/")))), nil
}

func (l *erasureLedger) writeEntry(entry ledgerEntry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writeEntryLocked(entry)
}

func (l *erasureLedger) writeEntryLocked(entry ledgerEntry) error {
	// A full disk must not keep a class pending whose erasure has been repeated.
	l.index.setEntry(entry)
	if err := durable.CreateDirectory(vfs.Default, l.directory); err != nil {
		return err
	}
	return config.ReplaceFile(l.getPath(entry), floor.EncodeBody(&entry), 0o600)
}

// readEntries returns the entries that it can read, also with an error.
func (l *erasureLedger) readEntries() (entries []ledgerEntry, err error) {
	names, err := l.listFiles()
	for _, name := range names {
		var entry ledgerEntry
		data, readErr := os.ReadFile(filepath.Join(l.directory, name))
		if readErr == nil {
			readErr = floor.DecodeBody(data, &entry)
		}
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, readErr))
		} else {
			entries = append(entries, entry)
		}
	}
	return entries, err
}
