package quality

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"zuhra.academy/classroom/internal/floor/tombstone"
)

// This file removes records: those that a tombstone covers, and those that have expired.

// minFreeRatio is the least free space of the disk for each byte of the store. It keeps the store from filling a disk that it shares
// with floor control or a recorder.
const minFreeRatio = 4

// removals is what the tombstones remove from one class.
type removals struct {
	isDeleted bool
	// erasures is in ascending order of ID.
	erasures []*tombstone.Tombstone
}

func findRemovals(readTombstones func(func(*tombstone.Set)), c *Class) (found removals) {
	readTombstones(func(set *tombstone.Set) {
		found = removals{set.GetRemovals(c.Identity.Route.ID).ClassDeletionID != 0, set.ListErasures(c.Identity)}
	})
	return found
}

// coversStudent reports whether the class must have no record of student. An erasure with a cutoff lets the student return.
func (r removals) coversStudent(student studentKey) bool {
	return r.isDeleted || slices.ContainsFunc(r.erasures, func(t *tombstone.Tombstone) bool {
		return t.Cutoff == nil && getStudentKey(t.Student) == student
	})
}

// recordErasures notes that p has no record that one of erasures removes.
func (p *partition) recordErasures(erasures []*tombstone.Tombstone) {
	if len(erasures) > 0 {
		p.ErasureCount, p.LastErasureID = len(erasures), erasures[len(erasures)-1].ID
	}
}

// selectNewErasures returns those of erasures that have yet to be applied to p. A merge after a restore can add one with a lower ID
// than the last, and all are then applied again.
func (p *partition) selectNewErasures(erasures []*tombstone.Tombstone) []*tombstone.Tombstone {
	if p.ErasureCount > 0 && p.ErasureCount <= len(erasures) && erasures[p.ErasureCount-1].ID == p.LastErasureID {
		return erasures[p.ErasureCount:]
	}
	return erasures
}

// deletePrefix deletes the keys with prefix, and leaves a note for purgeFiles.
func (c *change) deletePrefix(prefix []byte) error {
	end := getPrefixEnd(prefix)
	return errors.Join(c.DeleteRange(prefix, end, nil), c.Set(append([]byte{keyPurge}, prefix...), end, nil))
}

func (c *change) deletePartition(id partitionID) error {
	c.partitions[id] = nil
	return c.deletePrefix(id.newKey(keyData))
}

// applyTombstones deletes the records of erased students and of deleted classes. The sums of the groups name no student, so an erasure
// leaves them as they are.
func (s *store) applyTombstones() error {
	for _, listed := range s.listPartitions(func(*partition) bool { return true }) {
		// Each partition has its own change, so that reports are stored in between.
		if err := s.commitChange(func(c *change) error { return s.applyToPartition(c, listed.ID) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) applyToPartition(c *change, id partitionID) error {
	p, exists := s.partitions[id]
	if !exists {
		return nil
	}
	removed := findRemovals(s.readTombstones, &p.Class)
	if removed.isDeleted {
		return c.deletePartition(id)
	}
	for _, erasure := range p.selectNewErasures(removed.erasures) {
		prefix, hasRecords := id.newStudentPrefix(getStudentKey(erasure.Student)), false
		err := scanPrefix(s.database, prefix, func(_, _ []byte) error {
			hasRecords = true
			return nil
		})
		if err == nil && hasRecords {
			err = c.deletePrefix(prefix)
		}
		if err != nil {
			return err
		}
		c.partitions[id] = &p
	}
	p.recordErasures(removed.erasures)
	// A lost note only repeats the search, so a partition without a deletion needs no sync of its own.
	c.mayBeLost = c.Empty()
	return nil
}

// expireRecords deletes the days that have ended by the minute horizon.
func (s *store) expireRecords(horizon minute) error {
	return s.commitChange(func(c *change) (err error) {
		for id := range s.partitions {
			if end := id.Day + minutesPerDay; end <= horizon {
				c.info.RecordsExpiredBefore = max(c.info.RecordsExpiredBefore, end)
				err = errors.Join(err, c.deletePartition(id))
			}
		}
		return err
	})
}

// findOldestDay returns the first minute of the oldest day with records, or limit if that is earlier.
func (s *store) findOldestDay(limit minute) minute {
	for _, p := range s.listPartitions(func(*partition) bool { return true }) {
		limit = min(limit, p.ID.Day)
	}
	return limit
}

// purgeFiles rewrites the files that hold deleted keys, including those of an earlier process. That also ends the write-ahead logs.
func (s *store) purgeFiles(ctx context.Context) error {
	s.purgeMutex.Lock()
	defer s.purgeMutex.Unlock()
	// An open iterator would keep the old files on the disk, so the notes are read first.
	var notes []pebble.KeyRange
	err := scanPrefix(s.database, []byte{keyPurge}, func(key, end []byte) error {
		notes = append(notes, pebble.KeyRange{Start: slices.Clone(key), End: slices.Clone(end)})
		return nil
	})
	for _, note := range notes {
		if err == nil {
			err = errors.Join(s.database.Compact(ctx, note.Start[1:], note.End, false), ctx.Err())
		}
		if err == nil {
			err = s.commitChange(func(c *change) error { return c.Delete(note.Start, nil) })
		}
	}
	return err
}
