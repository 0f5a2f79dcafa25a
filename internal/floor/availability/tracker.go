// Package availability tracks the periods in which floor control may have missed a part of a lesson: the outages of a class's shard,
// and the silences of its cores. An attendance report lists these periods as gaps, unless the cores have since reported what they saw.
package availability

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

const (
	// TickInterval is the time between a leader's periodic entries, by whose absence a class learns of an Outage.
	TickInterval = time.Second
	// MaxEntryInterval is the longest time between two entries that is no outage. It allows for an election, and for rounding.
	MaxEntryInterval = 2 * TickInterval
	// MaxUnnoticedOutage bounds a loss of the quorum that leaves GetRecoveryUnixSeconds unchanged.
	MaxUnnoticedOutage = MaxEntryInterval + time.Second
	// ReportInterval is the longest time between two attendance reports of a node that serves the class.
	ReportInterval = 10 * time.Second
	// MaxReportDelay is the longest that a node with a path to floor control goes without a committed report, plus the
	// time in which its students fail over.
	MaxReportDelay = ReportInterval + 5*time.Second
	// ConfirmingReportCount reports of a core must follow an outage, because the first may have waited through it.
	ConfirmingReportCount = 2
	// maxOutageCount bounds the memory of a class. Further outages extend the last.
	maxOutageCount = 64
)

// Tracker holds the outages and the core silences of one class.
type Tracker struct {
	state   *replicated.Class
	outages OutageHistory
	cores   CoreHistory
	// hasReports is set once any node has reported attendance.
	hasReports bool
}

// New returns the tracker of a class. outages and cores come from TakeSnapshot, or are zero for a new class.
func New(state *replicated.Class, outages OutageHistory, cores CoreHistory) *Tracker {
	return &Tracker{state: state, outages: outages, cores: cores}
}

// TakeSnapshot returns the stored form of the tracker, which is valid until its next change.
func (t *Tracker) TakeSnapshot() (OutageHistory, CoreHistory) { return t.outages, t.cores }

// MarkReported records that the class has an attendance report. Snapshots do not include that.
func (t *Tracker) MarkReported() { t.hasReports = true }

// RecordEntry precedes the other effects of an entry on the class.
func (t *Tracker) RecordEntry() { t.outages = t.getOutageHistory() }

// RecordUnplacedEntry takes the place of RecordEntry for a gateway's command that names no core, and reports whether it could. It can
// until the class's first RecordEntry, which follows its placement.
func (t *Tracker) RecordUnplacedEntry() bool {
	isNew := t.outages.AvailableUnixSeconds == 0 && t.state.Head.Index == 0 && !t.hasReports
	if isNew && t.state.HasRules(replicated.RulesOfFormat9) {
		t.outages.IsUnplaced = true
	}
	return t.outages.IsUnplaced
}

// IsUnplaced reports whether the class has had RecordUnplacedEntry, and no RecordEntry.
func (t *Tracker) IsUnplaced() bool { return t.outages.IsUnplaced }

// GetCores returns the cores of the newest command that has named the class's cores.
func (t *Tracker) GetCores() link.Cores { return t.outages.Cores }

// IsCore reports whether node is one of GetCores.
func (t *Tracker) IsCore(node link.NodeID) bool { return slices.Contains(t.outages.Cores[:], node) }

// GetAvailableUnixSeconds returns the time of the class's newest entry, or of its end.
func (t *Tracker) GetAvailableUnixSeconds() uint32 { return t.outages.AvailableUnixSeconds }

// GetRecoveryUnixSeconds returns the time of the first entry after the last outage.
func (t *Tracker) GetRecoveryUnixSeconds() uint32 { return t.outages.RecoveryUnixSeconds }

// ListOutages returns the outages on which not every core has reported, including one that the entry being applied ends.
func (t *Tracker) ListOutages() []Outage { return t.getOutageHistory().Outages }
