package replica

import (
	"compress/gzip"
	"fmt"
	"io"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

type backupSummary struct {
	owner link.NodeID
	// writeTime is that of the owner's clock, or zero before format 7.
	writeTime time.Time
	// positions has the last entry of each group.
	positions map[floor.Group]logPosition
}

// summarizeBackup reads backup, and leaves it at its start.
func summarizeBackup(backup io.ReadSeeker) (summary backupSummary, err error) {
	decompressor, err := gzip.NewReader(backup)
	if err == nil {
		_, err = backup.Seek(0, io.SeekStart)
	}
	var logs map[floor.Group]*storedLog
	if err == nil {
		err = readBackup(backup, func(_ storedPair, loader *logLoader) error {
			logs, summary.owner = loader.logs, loader.owner
			return nil
		})
	}
	if err != nil {
		return summary, err
	}
	summary.writeTime, summary.positions = decompressor.ModTime, make(map[floor.Group]logPosition)
	for id, log := range logs {
		last := logPosition{Term: log.snapshot.GetMetadata().GetTerm(), Index: log.snapshot.GetMetadata().GetIndex()}
		if count := len(log.entries); count > 0 {
			last = logPosition{Term: log.entries[count-1].GetTerm(), Index: log.entries[count-1].GetIndex()}
		}
		summary.positions[id] = last
	}
	_, err = backup.Seek(0, io.SeekStart)
	return summary, err
}

// hasRegressedFrom reports whether the same node wrote s after earlier, with a log that ends before earlier's. A restore by a
// program of format 3 or older can cause that, because it starts no log epoch.
func (s backupSummary) hasRegressedFrom(earlier backupSummary) bool {
	if s.owner != earlier.owner || earlier.writeTime.IsZero() || !s.writeTime.After(earlier.writeTime) {
		return false
	}
	for id, last := range s.positions {
		if comparePositions(last, earlier.positions[id]) < 0 {
			return true
		}
	}
	return false
}

// selectBackups returns the index of the backup with each group's most recent log. It does not read a single one, which may be a pipe.
func selectBackups(backups []io.ReadSeeker) (map[floor.Group]int, error) {
	sources, positions := make(map[floor.Group]int), make(map[floor.Group]logPosition)
	var summaries []backupSummary
	for index := 0; len(backups) > 1 && index < len(backups); index++ {
		summary, err := summarizeBackup(backups[index])
		if err != nil {
			return nil, fmt.Errorf("read backup %d: %w", index+1, err)
		}
		for otherIndex, other := range summaries {
			if summary.hasRegressedFrom(other) || other.hasRegressedFrom(summary) {
				return nil, fmt.Errorf("node %d wrote backup %d at %s and backup %d at %s, but the later one's log ends earlier, "+
					"as after a rollback; pass only one of them", summary.owner, otherIndex+1, other.writeTime, index+1, summary.writeTime)
			}
		}
		summaries = append(summaries, summary)
		for id, last := range summary.positions {
			if comparePositions(last, positions[id]) > 0 {
				sources[id], positions[id] = index, last
			}
		}
	}
	return sources, nil
}
