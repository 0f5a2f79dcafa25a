package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

const ledgerFileSuffix = ".erasure"

// erasureKind says what a ledgerEntry has erased.
type erasureKind uint8

const (
	erasureFromEndedClass erasureKind = iota
	// erasureBeforeStart spares a lesson that has started since, which the student may have attended.
	erasureBeforeStart
	// erasureOfVoice adds to a recording's ErasedUsers, and erasureOfName to its HiddenUsers.
	erasureOfVoice
	erasureOfName
)

// isInDirectory reports whether the Route.Shard of an entry of kind k is floor.DirectoryGroup.
func (k erasureKind) isInDirectory() bool { return k == erasureOfVoice || k == erasureOfName }

// ledgerEntry is the erasure of one student from one class.
type ledgerEntry struct {
	Name string `cbor:"1,keyasint"`
	// Route has the last log epoch of its shard in which the erasure is known to hold.
	Route  link.ClassRoute  `cbor:"2,keyasint"`
	Digest floor.UserDigest `cbor:"3,keyasint"`
	Kind   erasureKind      `cbor:"4,keyasint,omitempty"`
	// Listed is the hash that the recording's settings list, if Kind.isInDirectory.
	Listed class.UserID `cbor:"5,keyasint,omitempty"`
}

// erasureLedger keeps the erasures of all gateways on this one's disk, which no restore of floor control rolls back. Each
// entry is one file. It is safe for concurrent use.
type erasureLedger struct {
	directory string
	// hasNewCopies is set when another gateway's entry is added, which can be from before a restore.
	hasNewCopies atomic.Bool
	// mutex separates the writes of one entry, and guards newEntries.
	mutex      sync.Mutex
	newEntries []ledgerEntry
}

func (l *erasureLedger) getPath(entry ledgerEntry) string {
	return filepath.Join(l.directory, fmt.Sprintf("%x-%d%s", entry.Digest, entry.Kind, ledgerFileSuffix))
}

// addEntry writes an erasure that this gateway is about to commit, and keeps it for takeNewEntries.
func (l *erasureLedger) addEntry(entry ledgerEntry) error {
	if err := l.writeEntry(entry); err != nil {
		return fmt.Errorf("store the erasure on the gateway's disk: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.newEntries = append(l.newEntries, entry)
	return nil
}

func (l *erasureLedger) takeNewEntries() (entries []ledgerEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries, l.newEntries = l.newEntries, nil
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
