package erasure

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// This file turns the ledger, in which each gateway kept the erasures with disk format 9, into tombstones. A class ID could then have two
// histories, so each of these tombstones keeps the limits that spare a student's later data.

// ledgerEntry is the content of one file of the ledger.
type ledgerEntry struct {
	// Route has the last log epoch of its shard in which the erasure was confirmed.
	Route       link.ClassRoute     `cbor:"2,keyasint"`
	Digest      tombstone.Digest    `cbor:"3,keyasint"`
	Kind        uint8               `cbor:"4,keyasint"`
	Listed      class.UserID        `cbor:"5,keyasint"`
	Cutoff      floor.ErasureCutoff `cbor:"6,keyasint"`
	Classes     []class.ID          `cbor:"7,keyasint"`
	UnixSeconds uint32              `cbor:"9,keyasint"`
	ClassEpoch  link.LogEpoch       `cbor:"10,keyasint"`
	Course      string              `cbor:"11,keyasint"`
}

// Values of ledgerEntry.Kind.
const (
	entryOfEndedClass = iota
	entryOfFutureLesson
	entryOfVoice
	entryOfName
	entryOfDeletedClasses
	entryOfEarlierEpochs
)

func convertLedgerEntry(data []byte) (*tombstone.Tombstone, error) {
	var entry ledgerEntry
	if err := floor.DecodeBody(data, &entry); err != nil {
		return nil, err
	}
	classes, listed := []class.ID{entry.Route.ID}, []class.UserID{recording.LimitToEpoch(entry.Listed, entry.ClassEpoch)}
	erasure := &tombstone.Tombstone{
		Kind: tombstone.KindClassErasure, Classes: classes, Student: entry.Digest, LogEpoch: entry.Route.LogEpoch,
		Cutoff: &tombstone.Cutoff{
			Generation: entry.Cutoff.Generation, VisitsThrough: entry.Cutoff.VisitsThrough, UnixSeconds: entry.UnixSeconds,
		},
	}
	switch entry.Kind {
	case entryOfEndedClass, entryOfFutureLesson:
	case entryOfVoice:
		return &tombstone.Tombstone{Kind: tombstone.KindRedaction, Classes: classes, Voices: listed}, nil
	case entryOfName:
		return &tombstone.Tombstone{Kind: tombstone.KindRedaction, Classes: classes, Names: listed}, nil
	case entryOfDeletedClasses:
		erasure.Classes = entry.Classes
	case entryOfEarlierEpochs:
		erasure.Kind, erasure.Classes, erasure.Course = tombstone.KindErasure, nil, entry.Course
		erasure.ShardEpochs = append(make([]link.LogEpoch, entry.Route.Shard), replicated.GetLogEpoch(entry.Cutoff.Generation)+1)
	default:
		return nil, fmt.Errorf("kind %d is unknown", entry.Kind)
	}
	return erasure, nil
}

// readLedger returns the tombstones and the paths of the entries that it can read, also with an error.
func readLedger(directory string) (tombstones []*tombstone.Tombstone, paths []string, err error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		if filepath.Ext(path) != ".erasure" {
			continue
		}
		var converted *tombstone.Tombstone
		data, readErr := os.ReadFile(path)
		if readErr == nil {
			converted, readErr = convertLedgerEntry(data)
		}
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", path, readErr))
		} else {
			tombstones, paths = append(tombstones, converted), append(paths, path)
		}
	}
	return tombstones, paths, err
}

// importLedger commits the ledger's tombstones, which is idempotent. It removes the ledger once a majority of the copies have them.
func (e *Eraser) importLedger(ctx context.Context) error {
	tombstones, paths, readErr := readLedger(e.config.LedgerDirectory)
	if err := e.addTombstones(ctx, tombstones...); err != nil {
		return err
	}
	if len(paths) > 0 && e.CopyTombstones(ctx).HasMajority {
		for _, path := range paths {
			readErr = errors.Join(readErr, os.Remove(path))
		}
		// This fails if the directory has other files, which then stay.
		_ = os.Remove(e.config.LedgerDirectory)
	}
	e.runLocked(func() {
		e.isImported, e.importProblem = true, ""
		if readErr != nil {
			e.importProblem = fmt.Sprintf("a gateway cannot import earlier erasures; repeat them, and remove these files: %.500s", readErr)
		}
	})
	return nil
}
