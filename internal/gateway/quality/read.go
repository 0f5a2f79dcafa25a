package quality

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"zuhra.academy/classroom/internal/class"
)

// This file answers queries from one store.

// selection names the records from the minute From and before Until.
type selection struct {
	// Class and ClassName restrict the selection if they are set.
	Class       class.ID
	ClassName   string
	From, Until minute
}

func (s *store) selectPartitions(selected *selection) []partition {
	return s.listPartitions(func(p *partition) bool {
		return p.ID.Day < selected.Until && selected.From < p.ID.Day+minutesPerDay &&
			(selected.Class == 0 || selected.Class == p.ID.Class) && (selected.ClassName == "" || selected.ClassName == p.Class.Name)
	})
}

func (s *selection) containsMinute(m minute) bool { return s.From <= m && m < s.Until }

// scanGroups calls visit for each row of dimension whose quarter overlaps the selection. label is valid only during the call.
func (s *store) scanGroups(
	ctx context.Context, selected *selection, dimension Dimension, visit func(start minute, label, value []byte) error,
) error {
	for _, p := range s.selectPartitions(selected) {
		first, end := p.ID.newGroupKey(dimension, selected.From, ""), p.ID.newGroupKey(dimension, selected.Until+minutesPerQuarter-1, "")
		err := ctx.Err()
		if err == nil {
			err = scanRange(s.database, first, end, func(key, value []byte) error {
				start, label := parseGroupKey(key)
				return visit(start, label, value)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sumGroups returns the sums of each group of dimension.
func (s *store) sumGroups(ctx context.Context, selected *selection, dimension Dimension) (map[string]*sums, error) {
	groups := map[string]*sums{}
	return groups, s.scanGroups(ctx, selected, dimension, func(start minute, label, value []byte) error {
		reader := valueReader{data: value}
		total := reader.readSums()
		if !selected.containsMinute(start) || !selected.containsMinute(start+minutesPerQuarter-1) {
			total = sums{}
			for m := start; m < min(start+minutesPerQuarter, selected.Until); m++ {
				if part := reader.readSums(); m >= selected.From {
					total.addSums(&part)
				}
			}
		}
		if group := groups[string(label)]; group != nil {
			group.addSums(&total)
		} else if total[sumRecords] > 0 {
			groups[string(label)] = new(total)
		}
		return reader.err
	})
}

// series holds one group's sums in each minute that has records.
type series map[minute]*sums

func (s series) addSums(m minute, added *sums) {
	if s[m] == nil {
		s[m] = new(sums)
	}
	s[m].addSums(added)
}

// readSeries returns the series of dimensionTotal, and then that of the group of dimension with each of names.
func (s *store) readSeries(ctx context.Context, selected *selection, dimension Dimension, names []string) ([]series, error) {
	all, byName := []series{{}}, map[string]series{}
	for _, name := range names {
		byName[name] = series{}
		all = append(all, byName[name])
	}
	addQuarter := func(target series, start minute, value []byte) error {
		if target == nil {
			return nil
		}
		quarter, err := decodeQuarter(value)
		for index := range quarter {
			if m := start + minute(index); selected.containsMinute(m) && quarter[index][sumRecords] > 0 {
				target.addSums(m, &quarter[index])
			}
		}
		return err
	}
	err := s.scanGroups(ctx, selected, dimensionTotal, func(start minute, _, value []byte) error {
		return addQuarter(all[0], start, value)
	})
	if err != nil {
		return nil, err
	}
	return all, s.scanGroups(ctx, selected, dimension, func(start minute, label, value []byte) error {
		return addQuarter(byName[string(label)], start, value)
	})
}

// readStudent returns the selected records of student, with one element for each partition that has any.
func (s *store) readStudent(selected *selection, student studentKey) (found []submission, _ error) {
	for _, p := range s.selectPartitions(selected) {
		part := submission{Class: p.Class, Student: student}
		addRecord := func(r record) { part.Records = append(part.Records, r) }
		if err := scanRecords(s.database, p.ID, student, selected.From, selected.Until, addRecord); err != nil {
			return nil, err
		}
		if len(part.Records) > 0 {
			found = append(found, part)
		}
	}
	return found, nil
}

// scanRecords calls visit for each record of student in the partition id, from the minute from and before until.
func scanRecords(reader pebble.Reader, id partitionID, student studentKey, from, until minute, visit func(record)) error {
	return scanRange(reader, id.newMinutePrefix(student, from), id.newMinutePrefix(student, until), func(key, value []byte) error {
		r, err := decodeRecord(value)
		if err == nil {
			r.Minute, r.Session = parseRecordKey(key)
			visit(r)
		}
		return err
	})
}
