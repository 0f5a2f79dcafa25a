package quality

import (
	"encoding/binary"
	"time"
)

// This file remembers when the gateway was down. A client that left meanwhile, and knew no other gateway, has lost its last minutes.

const (
	// uptimeInterval is the period at which the store notes that the gateway runs. A shorter outage than minOutageDuration is no gap,
	// because it is as short as a client's own retry.
	uptimeInterval    = 5 * time.Second
	minOutageDuration = 15 * time.Second
)

// outage is a period in Unix seconds in which the gateway took no reports.
type outage struct{ From, Until int64 }

func newOutageKey(untilUnixSeconds int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyOutage}, uint64(max(untilUnixSeconds, 0)))
}

// recordUptime notes that the gateway runs at now. isStart says that it has not run since the previous call.
func (s *store) recordUptime(now time.Time, isStart bool) error {
	return s.commitChange(func(c *change) (err error) {
		elapsed := now.Sub(time.Unix(max(c.info.RunningUnixSeconds, c.info.CreatedUnixSeconds), 0))
		if isStart && elapsed > minOutageDuration {
			err = c.Set(newOutageKey(now.Unix()), binary.AppendVarint(nil, now.Add(-elapsed).Unix()), nil)
		}
		if isStart || elapsed.Abs() >= uptimeInterval {
			// A lost note only lengthens the next outage.
			c.info.RunningUnixSeconds, c.mayBeLost = now.Unix(), !isStart
		}
		return err
	})
}

// listOutages returns the outages that can have cost records of the selection, which clients report up to maxReportInterval later.
func (s *store) listOutages(selected *selection) (outages []outage, err error) {
	first, end := newOutageKey(selected.From.getTime().Unix()), getPrefixEnd([]byte{keyOutage})
	err = scanRange(s.database, first, end, func(key, value []byte) error {
		reader := valueReader{data: value}
		found := outage{From: reader.readNumber(), Until: int64(binary.BigEndian.Uint64(key[1:]))}
		if found.From < selected.Until.getTime().Add(maxReportInterval).Unix() {
			outages = append(outages, found)
		}
		return reader.err
	})
	return outages, err
}
