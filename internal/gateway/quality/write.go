package quality

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// This file adds records to a store, and keeps the sums of their groups.

const (
	// maxSessionCount bounds the records of one student in one minute of a class. A client chooses its own session numbers.
	maxSessionCount = 4
	// maxLabelCount bounds the groups of one dimension in a quarter of an hour of a class, and so the rows that a query reads. Further
	// records are in the group overflowLabel.
	maxLabelCount = 4096
	overflowLabel = "other"
	// labelSetLifetime exceeds the age of the oldest minute that a report can have.
	labelSetLifetime = maxReportAge + minutesPerQuarter
)

// submission is a validated report.
type submission struct {
	Class   Class
	Student studentKey
	Records []record
}

// labelSetID identifies the groups that maxLabelCount applies to.
type labelSetID struct {
	partition partitionID
	dimension Dimension
	quarter   minute
}

// recordWriter adds records to one change. It keeps the changed groups in memory, because many records share each.
type recordWriter struct {
	store  *store
	change *change
	groups map[string]*quarterSums
	// buffer is reused for every value.
	buffer []byte
}

// addRecords stores the records of submissions, but none that a tombstone covers or that has expired. A record replaces a shorter one
// of the same session and minute, so a repeated submission changes nothing.
func (s *store) addRecords(now minute, submissions []*submission) error {
	return s.commitChange(func(c *change) (err error) {
		for id := range s.labelSets {
			if id.quarter+labelSetLifetime < now {
				delete(s.labelSets, id)
			}
		}
		writer := recordWriter{store: s, change: c, groups: map[string]*quarterSums{}}
		for _, submitted := range submissions {
			err = errors.Join(err, writer.addSubmission(submitted))
		}
		for key, quarter := range writer.groups {
			writer.buffer = appendQuarter(writer.buffer[:0], quarter)
			err = errors.Join(err, c.Set([]byte(key), writer.buffer, nil))
		}
		return err
	})
}

func (w *recordWriter) addSubmission(submitted *submission) error {
	removed := findRemovals(w.store.readTombstones, &submitted.Class)
	if len(submitted.Records) == 0 || removed.coversStudent(submitted.Student) {
		return nil
	}
	// stored has the student's records of each minute, in the partitions that isRead lists.
	stored, isRead := map[minute][]record{}, map[partitionID]bool{}
	oldest := slices.MinFunc(submitted.Records, func(a, b record) int { return cmp.Compare(a.Minute, b.Minute) }).Minute
	for _, added := range submitted.Records {
		if added.Minute < w.change.info.RecordsExpiredBefore {
			continue
		}
		id := getPartitionID(submitted.Class.Identity.Route.ID, added.Minute)
		// A gateway that has just restarted knows fewer erasures than it has applied, and must then apply the others again.
		if p, exists := w.store.partitions[id]; (!exists || p.ErasureCount > len(removed.erasures)) && w.change.partitions[id] == nil {
			w.change.partitions[id] = &partition{ID: id, Class: submitted.Class}
			w.change.partitions[id].recordErasures(removed.erasures)
		}
		var err error
		if !isRead[id] {
			// One search serves all minutes of a report. It is the largest cost of a write.
			isRead[id] = true
			err = scanRecords(w.change, id, submitted.Student, oldest, id.Day+minutesPerDay, func(r record) {
				stored[r.Minute] = append(stored[r.Minute], r)
			})
		}
		if err == nil {
			stored[added.Minute], err = w.addRecord(id, submitted.Student, &added, stored[added.Minute])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addRecord takes the student's records in the minute of added, and returns them as they are afterwards.
func (w *recordWriter) addRecord(id partitionID, student studentKey, added *record, sessions []record) (_ []record, err error) {
	switch index := slices.IndexFunc(sessions, func(r record) bool { return r.Session == added.Session }); {
	case index >= 0 && sessions[index].DurationMs < added.DurationMs:
		err = w.updateGroups(id, &sessions[index], -1)
		sessions[index] = *added
	case index < 0 && len(sessions) < maxSessionCount:
		sessions = append(sessions, *added)
	default:
		return sessions, nil
	}
	w.buffer = appendRecord(w.buffer[:0], added)
	key := binary.BigEndian.AppendUint64(id.newMinutePrefix(student, added.Minute), added.Session)
	return sessions, errors.Join(err, w.change.Set(key, w.buffer, nil), w.updateGroups(id, added, 1))
}

// updateGroups adds r to its group in each dimension if sign is 1, and removes it if sign is -1.
func (w *recordWriter) updateGroups(id partitionID, r *record, sign int64) error {
	for dimension := range dimensionCount {
		label, err := w.admitLabel(labelSetID{id, dimension, r.Minute - r.Minute%minutesPerQuarter}, r.Labels[dimension])
		if err != nil {
			return err
		}
		key := id.newGroupKey(dimension, r.Minute, label)
		quarter := w.groups[string(key)]
		if quarter == nil {
			quarter = new(quarterSums)
			w.groups[string(key)] = quarter
			err = readValue(w.store.database, key, func(value []byte) (err error) {
				*quarter, err = decodeQuarter(value)
				return err
			})
		}
		if err != nil {
			return err
		}
		quarter[r.Minute%minutesPerQuarter].addRecord(&r.QualityMeasurement, sign)
	}
	return nil
}

// admitLabel returns label, or overflowLabel if the set id lacks it and is full. A set only grows, so the result never changes.
func (w *recordWriter) admitLabel(id labelSetID, label string) (string, error) {
	set := w.store.labelSets[id]
	if set == nil {
		set = map[string]bool{}
		if err := scanPrefix(w.store.database, id.partition.newGroupKey(id.dimension, id.quarter, ""), func(key, _ []byte) error {
			_, stored := parseGroupKey(key)
			set[string(stored)] = true
			return nil
		}); err != nil {
			return "", err
		}
		w.store.labelSets[id] = set
	}
	if !set[label] && len(set) >= maxLabelCount {
		return overflowLabel, nil
	}
	set[label] = true
	return label, nil
}
