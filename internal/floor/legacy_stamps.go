package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file replays the stamps in logs of disk formats 1 and 2, which had no epochs. No node writes such entries now.
// The replay must be exact, because the stamps were acknowledged and replicas start it from different snapshots.

// legacyBatch is the part of a Batch that only those logs have.
type legacyBatch struct {
	Barriers    []legacyBarrier    `cbor:"30,keyasint,omitempty"`
	CoreChanges []legacyCoreChange `cbor:"40,keyasint,omitempty"`
}

// legacyBarrier voids the confirmations of the teacher's sessions before TeacherSession.
type legacyBarrier struct {
	Class          class.ID   `cbor:"1,keyasint"`
	Cores          link.Cores `cbor:"2,keyasint"`
	TeacherSession uint64     `cbor:"3,keyasint,omitempty"`
}

// legacyCoreChange names the cores of a class after a replacement.
type legacyCoreChange struct {
	Class      class.ID   `cbor:"1,keyasint"`
	Generation uint32     `cbor:"2,keyasint"`
	Cores      link.Cores `cbor:"3,keyasint"`
}

// legacyConfirmation says that a session of the teacher had the event of a StampReport.
type legacyConfirmation struct {
	IsConfirmed    bool   `cbor:"4,keyasint,omitempty"`
	TeacherSession uint64 `cbor:"5,keyasint,omitempty"`
}

// legacyReports holds the highest stamp that each core has reported for an event.
type legacyReports struct {
	Reports     [link.MaxCoreCount]timeline.ClassTime `cbor:"2,keyasint,omitzero"`
	IsConfirmed bool                                  `cbor:"3,keyasint,omitempty"`
}

// legacyStamping is part of a class's state and of its snapshot.
type legacyStamping struct {
	TeacherSession    uint64 `cbor:"30,keyasint,omitempty"`
	Generation        uint32 `cbor:"40,keyasint,omitempty"`
	NeedsConfirmation bool   `cbor:"41,keyasint,omitempty"`
}

func (s *Shard) applyLegacyStamping(index uint64, origin link.Address, batch *Batch, output Output) {
	for _, change := range batch.CoreChanges {
		state := s.classes[change.Class]
		if state != nil && state.version.AdmitEntry(index) && change.Generation > state.legacy.Generation {
			state.cores, state.legacy.Generation, state.legacy.NeedsConfirmation = change.Cores, change.Generation, true
		}
	}
	for _, barrier := range batch.Barriers {
		if barrier.Class != 0 && s.getOrCreateClass(barrier.Class, barrier.Cores).version.AdmitEntry(index) {
			legacy := &s.classes[barrier.Class].legacy
			legacy.TeacherSession = max(legacy.TeacherSession, barrier.TeacherSession)
		}
	}
	for _, report := range batch.Stamps {
		state := s.classes[report.Class]
		if state != nil && report.Epoch == 0 && state.head.Epoch.Index == 0 && state.version.AdmitEntry(index) {
			state.recordLegacyReport(slices.Index(state.cores[:], origin.Node), report, output)
		}
	}
}

// recordLegacyReport finalizes each event that the teacher has confirmed, or that every core has reported.
func (c *classState) recordLegacyReport(coreIndex int, report StampReport, output Output) {
	if coreIndex < 0 || report.Index <= c.final.Index || report.Index > c.head.Index || report.Stamp > class.MaxStamp {
		return
	}
	reported := &c.unstamped[report.Index-c.final.Index-1]
	reported.Reports[coreIndex] = max(reported.Reports[coreIndex], report.Stamp, 1)
	reported.IsConfirmed = reported.IsConfirmed || report.IsConfirmed && report.TeacherSession >= c.legacy.TeacherSession
	c.legacy.NeedsConfirmation = c.legacy.NeedsConfirmation && !report.IsConfirmed
	for len(c.unstamped) > 0 {
		oldest, isComplete := &c.unstamped[0], !c.legacy.NeedsConfirmation
		for index, core := range c.cores {
			isComplete = isComplete && (core == 0 || oldest.Reports[index] != 0)
		}
		if !isComplete && !oldest.IsConfirmed {
			return
		}
		c.finalizeEvents(oldest.Event.Index, slices.Max(oldest.Reports[:]), output)
	}
}
