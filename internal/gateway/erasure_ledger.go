package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

const ledgerFileSuffix = ".erasure"

// userDigest identifies a student in one class, without the ID.
type userDigest [sha256.Size]byte

func computeUserDigest(id class.ID, user class.UserID) userDigest {
	return sha256.Sum256(fmt.Append(nil, id, "/", user))
}

// ledgerEntry is the erasure of one student from the files of one class.
type ledgerEntry struct {
	Name string `cbor:"1,keyasint"`
	// Route has the last log epoch of its shard in which the erasure is known to hold.
	Route  link.ClassRoute `cbor:"2,keyasint"`
	Digest userDigest      `cbor:"3,keyasint"`
}

// erasureLedger keeps the erasures that this gateway has committed on its disk, which no restore of floor control rolls back. Each
// entry is one file. It is safe for concurrent use.
type erasureLedger struct {
	directory string
	// mutex separates the writes of one entry.
	mutex sync.Mutex
}

func (l *erasureLedger) writeEntry(entry ledgerEntry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := durable.CreateDirectory(vfs.Default, l.directory); err != nil {
		return err
	}
	path := filepath.Join(l.directory, fmt.Sprintf("%x%s", entry.Digest, ledgerFileSuffix))
	return config.ReplaceFile(path, floor.EncodeBody(&entry), 0o600)
}

// readEntries returns the entries that it can read, also with an error.
func (l *erasureLedger) readEntries() (entries []ledgerEntry, err error) {
	files, err := os.ReadDir(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ledgerFileSuffix {
			continue
		}
		var entry ledgerEntry
		data, readErr := os.ReadFile(filepath.Join(l.directory, file.Name()))
		if readErr == nil {
			readErr = floor.DecodeBody(data, &entry)
		}
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", file.Name(), readErr))
		} else {
			entries = append(entries, entry)
		}
	}
	return entries, err
}
