package directory

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

type snapshot struct {
	Tombstones     []*tombstone.Tombstone `cbor:"830,keyasint,omitempty"`
	TombstoneState tombstoneState         `cbor:"831,keyasint,omitzero"`
	CourseBans     CourseBans             `cbor:"860,keyasint,omitempty"`
	Clock          clockHistory           `cbor:"730,keyasint,omitzero"`
	Events         eventLog               `cbor:"311,keyasint,omitzero"`
	Roster         membership.Roster      `cbor:"240,keyasint,omitzero"`
	LogEpoch       link.LogEpoch          `cbor:"100,keyasint,omitempty"`
	SessionTime    time.Duration          `cbor:"111,keyasint,omitempty"`
	SessionClock   sessionClockSample     `cbor:"760,keyasint,omitzero"`
	Entries        []classEntry           `cbor:"1,keyasint,omitempty"`
	Writes         fence.History          `cbor:"110,keyasint,omitzero"`
}

// GetChangedIndex returns the index of the last entry that changed the directory.
func (d *Directory) GetChangedIndex() uint64 { return d.version.ChangedIndex }

// EncodeSnapshot returns the whole state. Equal states have equal encodings.
func (d *Directory) EncodeSnapshot() []byte {
	return replicated.Encode(&snapshot{Entries: d.entries, Writes: d.writes, SessionTime: d.sessionTime, LogEpoch: d.logEpoch,
		Roster: d.roster, Events: d.events, Clock: d.clock, SessionClock: d.sessionClock,
		Tombstones: d.tombstones.ListAfter(0), TombstoneState: d.tombstoneState, CourseBans: d.courseBans})
}

// Restore returns the directory whose EncodeSnapshot gave data after the entry at index.
func Restore(index uint64, data []byte) (*Directory, error) {
	var stored snapshot
	if err := replicated.Decode(data, &stored); err != nil {
		return nil, fmt.Errorf("decode the directory: %w", err)
	}
	d := New()
	d.writes, d.sessionTime, d.logEpoch = stored.Writes, stored.SessionTime, stored.LogEpoch
	d.version, d.roster, d.events = replicated.NewRestoredVersion(index), stored.Roster, stored.Events
	d.clock, d.sessionClock = stored.Clock, stored.SessionClock
	d.tombstones.Add(stored.Tombstones...)
	d.tombstoneState, d.courseBans = stored.TombstoneState, stored.CourseBans
	for _, entry := range stored.Entries {
		d.addEntry(entry)
	}
	return d, nil
}
