package availability

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// Outage is a period, on the leaders' wall clocks, in which a shard committed nothing. It is a gap until every core has reported what it
// saw meanwhile, which one that has restarted cannot do. The StartUnixSeconds 0 stands for the class's creation.
type Outage struct {
	_                                struct{} `cbor:",toarray"`
	StartUnixSeconds, EndUnixSeconds uint32
}

// OutageHistory holds the outages of one class.
type OutageHistory struct {
	// AvailableUnixSeconds dates the class's newest entry or its end, and RecoveryUnixSeconds the first entry after the last outage.
	AvailableUnixSeconds uint32 `cbor:"1,keyasint,omitempty"`
	RecoveryUnixSeconds  uint32 `cbor:"2,keyasint,omitempty"`
	// Outages includes those before the start of a scheduled class, which a teacher can start without a quorum.
	Outages []Outage `cbor:"3,keyasint,omitempty"`
	// Cores and LogEpoch are those of the newest command that has named the class's cores.
	Cores    link.Cores    `cbor:"4,keyasint,omitzero"`
	LogEpoch link.LogEpoch `cbor:"5,keyasint,omitempty"`
	// Unconfirmed lists those of Outages that the cores' reports can still remove.
	Unconfirmed []unconfirmedOutage `cbor:"6,keyasint,omitempty"`
	// HasUndatedEntries marks a class from disk formats 1 to 3, unless an Outage covers that time.
	HasUndatedEntries bool `cbor:"7,keyasint,omitempty"`
	// IsUnplaced marks a class that has had only entries from before it got its cores. Those date nothing.
	IsUnplaced bool `cbor:"500,keyasint,omitempty"`
}

// unconfirmedOutage has the cores and the log epoch from before Outage, and counts each core's reports after it.
type unconfirmedOutage struct {
	_            struct{} `cbor:",toarray"`
	Outage       Outage
	Cores        link.Cores
	LogEpoch     link.LogEpoch
	ReportCounts [len(link.Cores{})]uint8
}

// RecordCores follows RecordEntry for a command of kind.
// Gateways read each running class's lifecycle, with the cores that the directory has.
func (t *Tracker) RecordCores(cores link.Cores, kind class.RequestKind) {
	history := &t.outages
	if !t.state.HasRules(replicated.RulesOfFormat5) || t.state.Head.Ended ||
		kind != class.RequestReadLifecycle && history.Cores != (link.Cores{}) {
		return
	}
	if history.Cores == (link.Cores{}) && len(history.Outages) == 1 && history.Outages[0].StartUnixSeconds == 0 {
		// The outage precedes the class's first entry. In a later log epoch, a restore may have dropped the earlier entries.
		history.Unconfirmed = []unconfirmedOutage{{Outage: history.Outages[0], Cores: cores}}
	}
	history.Cores, history.LogEpoch = cores, t.state.LogEpoch
	t.watchCores(cores)
}

// ConfirmOutages applies a new report from origin, and removes the outages through which every core has run and reported.
// uptime is the age of the reporting process, unless isOlderThanClass is set.
func (t *Tracker) ConfirmOutages(origin link.NodeID, uptime time.Duration, isOlderThanClass bool) {
	history, conditions := &t.outages, t.state.Conditions
	var remaining []unconfirmedOutage
	for _, pending := range history.Unconfirmed {
		if conditions.HasRules(replicated.RulesOfFormat7) && pending.Cores == (link.Cores{}) && slices.Contains(history.Cores[:], origin) {
			// confirmByStatus has had every core's status.
			history.removeOutage(pending.Outage)
			continue
		}
		rank := slices.Index(pending.Cores[:], origin)
		if rank >= 0 {
			pending.ReportCounts[rank]++
		}
		if rank < 0 || pending.ReportCounts[rank] < ConfirmingReportCount {
			remaining = append(remaining, pending)
			continue
		}
		pending.Cores[rank] = 0
		age := time.Duration(int64(conditions.UnixSeconds)-int64(pending.Outage.StartUnixSeconds)) * time.Second
		hasRestarted := !isOlderThanClass && age-uptime > ReportInterval
		switch {
		case hasRestarted || conditions.LogEpoch != pending.LogEpoch:
		case pending.Cores == link.Cores{}:
			history.removeOutage(pending.Outage)
		default:
			remaining = append(remaining, pending)
		}
	}
	history.Unconfirmed = remaining
}

func (h *OutageHistory) removeOutage(removed Outage) {
	h.Outages = slices.DeleteFunc(h.Outages, func(outage Outage) bool { return outage == removed })
}

// isEarlierTimeUnrecorded reports whether a class without a dated entry is new, or may be from disk format 1. That format had no
// reports, epochs or schedules.
func (t *Tracker) isEarlierTimeUnrecorded() bool {
	head := &t.state.Head
	mayBeOfFormat1 := head.Epoch.Index == 0 && !head.Lifecycle.NeedsStart && t.state.HasRules(replicated.RulesOfFormat8)
	return !t.hasReports && (head.Index == 0 || mayBeOfFormat1 || t.outages.IsUnplaced)
}

// getOutageHistory includes the outage that the entry being applied ends.
func (t *Tracker) getOutageHistory() OutageHistory {
	history := t.outages
	if t.state.Head.Ended || !t.state.HasRules(replicated.RulesOfFormat4) {
		return history
	}
	start, end := history.AvailableUnixSeconds, t.state.UnixSeconds
	history.AvailableUnixSeconds, history.IsUnplaced = end, false
	// A step back to another leader's clock can hide an outage of any length.
	start, end = min(start, end), max(start, end)
	duration := time.Duration(end-start) * time.Second
	// A class from disk formats 1 to 3 has had entries without a time.
	if start == 0 && end != 0 && t.isEarlierTimeUnrecorded() {
		history.Outages = []Outage{{EndUnixSeconds: end}}
	} else if start == 0 && t.state.HasRules(replicated.RulesOfFormat7) {
		history.HasUndatedEntries = end != 0
	}
	// Nothing dates the backup of such a class, so a restore may have dropped any part of its earlier time.
	if history.HasUndatedEntries && t.state.LogEpoch != 0 && history.Cores == (link.Cores{}) {
		history.Outages, history.HasUndatedEntries = []Outage{{EndUnixSeconds: end}}, false
	}
	if start == 0 || duration <= MaxEntryInterval {
		return history
	}
	history.RecoveryUnixSeconds = history.AvailableUnixSeconds
	// An outage within ReportInterval loses no more than the death of a recorder does at any time.
	if duration <= ReportInterval {
		return history
	}
	if count := len(history.Outages); count == maxOutageCount {
		last := history.Outages[count-1]
		history.Outages, start, end = history.Outages[:count-1], min(start, last.StartUnixSeconds), max(end, last.EndUnixSeconds)
	} else if history.Cores != (link.Cores{}) && end == history.AvailableUnixSeconds && len(history.Unconfirmed) < maxOutageCount {
		history.Unconfirmed = append(slices.Clip(history.Unconfirmed), unconfirmedOutage{
			Outage: Outage{StartUnixSeconds: start, EndUnixSeconds: end}, Cores: history.Cores, LogEpoch: history.LogEpoch,
		})
	}
	history.Outages = append(slices.Clip(history.Outages), Outage{StartUnixSeconds: start, EndUnixSeconds: end})
	return history
}
