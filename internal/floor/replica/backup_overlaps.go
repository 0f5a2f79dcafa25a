package replica

import (
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"slices"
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

// describeGroup returns the backup's node and time, and the last entry of group id.
func (s backupSummary) describeGroup(id floor.Group) string {
	writeTime := "an unknown time"
	if !s.writeTime.IsZero() {
		writeTime = s.writeTime.UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("written by node %d at %s, ends at term %d, index %d",
		s.owner, writeTime, s.positions[id].Term, s.positions[id].Index)
}

// DescribeBackupOverlaps returns one line for each copy of a group that several backups hold. Neither times nor log positions
// order the histories before and after a rollback, so only an operator can choose. A single backup is not read, so it may be a pipe.
func DescribeBackupOverlaps(backups []io.ReadSeeker) ([]string, error) {
	copies := make(map[floor.Group][]string)
	for index := 0; len(backups) > 1 && index < len(backups); index++ {
		summary, err := summarizeBackup(backups[index])
		if err != nil {
			return nil, fmt.Errorf("read backup %d: %w", index+1, err)
		}
		for id := range summary.positions {
			copies[id] = append(copies[id], fmt.Sprintf("%s in backup %d: %s", FormatGroupName(id), index+1, summary.describeGroup(id)))
		}
	}
	var lines []string
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		if len(copies[id]) > 1 {
			lines = append(lines, copies[id]...)
		}
	}
	return lines, nil
}
