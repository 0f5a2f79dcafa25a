package quality

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// This file keeps each class's usage by the quarter of an hour, which is the finest unit of any time zone's offset.

// usageLifetime lets an operator compare a month with the same month of the year before. Usage names no person.
const usageLifetime = 400 * minutesPerDay

// Usage is an amount that the cluster has spent on one class.
type Usage struct {
	// Name and Course are empty if the gateway no longer lists the class.
	Name        string `cbor:"1,keyasint,omitempty"`
	Course      string `cbor:"2,keyasint,omitempty"`
	SentBytes   uint64 `cbor:"3,keyasint,omitempty"`
	ViewerMs    uint64 `cbor:"4,keyasint,omitempty"`
	ReplayBytes uint64 `cbor:"5,keyasint,omitempty"`
	ReplayMs    uint64 `cbor:"6,keyasint,omitempty"`
}

func addUsage(a, b Usage) Usage {
	return Usage{
		Name: cmp.Or(b.Name, a.Name), Course: cmp.Or(b.Course, a.Course), SentBytes: a.SentBytes + b.SentBytes,
		ViewerMs: a.ViewerMs + b.ViewerMs, ReplayBytes: a.ReplayBytes + b.ReplayBytes, ReplayMs: a.ReplayMs + b.ReplayMs,
	}
}

func (u *Usage) getTotals() api.UsageTotals {
	const msPerMinute = 60_000
	return api.UsageTotals{
		SentBytes: u.SentBytes, ViewerMinutes: float64(u.ViewerMs) / msPerMinute, ReplayBytes: u.ReplayBytes,
		ReplayMinutes: float64(u.ReplayMs) / msPerMinute,
	}
}

// AddUsage counts amount for the class id at the present time. It never waits for the disk.
func (s *Service) AddUsage(id class.ID, amount Usage) {
	key := string(newUsageKey(id, getMinute(s.config.GetTime())))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingUsage[key] = addUsage(s.pendingUsage[key], amount)
}

// flushUsage stores what AddUsage has counted. After a failure the amounts wait for the next call.
func (s *Service) flushUsage(st *store) error {
	var amounts map[string]Usage
	err := st.commitChange(func(c *change) (err error) {
		// Within the change, so that a query which calls flushUsage also waits for the amounts that another call has taken.
		s.runLocked(func() { amounts, s.pendingUsage = s.pendingUsage, map[string]Usage{} })
		for key, amount := range amounts {
			var stored Usage
			err = errors.Join(err, readValue(c, []byte(key), func(value []byte) error { return cbor.Unmarshal(value, &stored) }))
			err = errors.Join(err, c.Set([]byte(key), encodeValue(addUsage(stored, amount)), nil))
		}
		return err
	})
	if err != nil {
		s.runLocked(func() {
			for key, amount := range amounts {
				s.pendingUsage[key] = addUsage(amount, s.pendingUsage[key])
			}
		})
	}
	return err
}

// scanUsage calls visit for each row of the selected classes whose quarter starts within the selection's times.
func (s *store) scanUsage(selected *selection, visit func(key, value []byte) error) error {
	prefix := []byte{keyUsage}
	if selected.Class != 0 {
		prefix = appendInteger(prefix, selected.Class)
	}
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: getPrefixEnd(prefix)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; {
		switch id, start := parseUsageKey(iterator.Key()); {
		case start < selected.From:
			iterator.SeekGE(newUsageKey(id, selected.From+minutesPerQuarter-1))
		case start >= selected.Until:
			iterator.SeekGE(getPrefixEnd(appendInteger([]byte{keyUsage}, id)))
		default:
			err = visit(iterator.Key(), iterator.Value())
			iterator.Next()
		}
	}
	return errors.Join(err, iterator.Close())
}

func (s *store) sumUsage(selected *selection) (map[class.ID]Usage, error) {
	totals := map[class.ID]Usage{}
	return totals, s.scanUsage(selected, func(key, value []byte) error {
		var row Usage
		err := cbor.Unmarshal(value, &row)
		id, _ := parseUsageKey(key)
		totals[id] = addUsage(totals[id], row)
		return err
	})
}

// expireUsage deletes the usage from before the minute horizon.
func (s *store) expireUsage(horizon minute) error {
	return s.commitChange(func(c *change) error {
		return s.scanUsage(&selection{Until: horizon}, func(key, _ []byte) error {
			_, start := parseUsageKey(key)
			c.info.UsageExpiredBefore = max(c.info.UsageExpiredBefore, start+minutesPerQuarter)
			return c.Delete(key, nil)
		})
	})
}

// GetUsage sums the usage of every class in the quarters that start from the time from and before until.
func (s *Service) GetUsage(ctx context.Context, from, until time.Time) api.Usage {
	roundUp := func(instant time.Time) minute {
		m := getMinute(instant.Add(15*time.Minute - time.Nanosecond))
		return m - m%minutesPerQuarter
	}
	return s.sumUsage(ctx, selection{From: roundUp(from), Until: roundUp(until)}, roundUp(from).getTime())
}

// sumUsage merges the selected usage of all gateways, and describes its gaps since the time from.
func (s *Service) sumUsage(ctx context.Context, selected selection, from time.Time) api.Usage {
	replies := s.callGateways(ctx, s.listGateways(), &request{Operation: operationSumUsage, Selection: selected})
	totals, total := map[class.ID]Usage{}, Usage{}
	for _, r := range replies {
		for id, amount := range r.Usage {
			totals[id], total = addUsage(totals[id], amount), addUsage(total, amount)
		}
	}
	usage := api.Usage{
		From: selected.From.getTime(), Until: selected.Until.getTime(), Total: total.getTotals(), Classes: []api.UsageRow{},
		Gaps: describeGaps(replies, from, "usage"),
	}
	for _, id := range slices.Sorted(maps.Keys(totals)) {
		row := totals[id]
		usage.Classes = append(usage.Classes,
			api.UsageRow{ClassReference: api.ClassReference{Name: row.Name, ID: id}, Course: row.Course, UsageTotals: row.getTotals()})
	}
	return usage
}
