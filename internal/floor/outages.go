package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// TickInterval is the time between a leader's entries with Batch.IsTick.
	TickInterval = time.Second
	// maxEntryInterval allows for an election, and for the rounding of the wall clock.
	maxEntryInterval = 2 * TickInterval
	// MaxUnnoticedOutage bounds a loss of the quorum that leaves LifecycleReport.RecoveryUnixSeconds unchanged.
	MaxUnnoticedOutage = maxEntryInterval + time.Second
	// maxOutageCount bounds the memory of a class. Further outages extend the last.
	maxOutageCount = 64
	// ConfirmingReportCount reports of a core must follow an outage, because the first may have waited through it.
	ConfirmingReportCount = 2
)

// Outage is a period, on the leaders' wall clocks, in which a shard committed nothing. It is a Gap until every core has reported what it
// saw meanwhile, which one that has restarted cannot do. The StartUnixSeconds 0 stands for the class's creation.
type Outage struct {
	_                                struct{} `cbor:",toarray"`
	StartUnixSeconds, EndUnixSeconds uint32
}

// outageHistory holds the outages of one class.
type outageHistory struct {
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
}

// unconfirmedOutage has the cores and the log epoch from before Outage, and counts each core's reports after it.
type unconfirmedOutage struct {
	_            struct{} `cbor:",toarray"`
	Outage       Outage
	Cores        link.Cores
	LogEpoch     link.LogEpoch
	ReportCounts [len(link.Cores{})]uint8
}

// recordCores follows recordAvailability. Gateways read each running class's lifecycle, with the cores that the directory has.
func (c *classState) recordCores(command *Command) {
	history, kind := &c.lifecycle.Outages, command.Request.Kind
	if !c.shard.conditions.HasRules(RulesOfFormat5) || c.head.Ended ||
		kind != class.RequestReadLifecycle && history.Cores != (link.Cores{}) {
		return
	}
	if history.Cores == (link.Cores{}) && len(history.Outages) == 1 && history.Outages[0].StartUnixSeconds == 0 {
		// The outage precedes the class's first entry. In a later log epoch, a restore may have dropped the earlier entries.
		history.Unconfirmed = []unconfirmedOutage{{Outage: history.Outages[0], Cores: command.Cores}}
	}
	history.Cores, history.LogEpoch = command.Cores, c.shard.conditions.LogEpoch
	c.watchCores(command.Cores)
}

// confirmOutages applies a new report from origin, and removes the outages through which every core has run and reported.
func (c *classState) confirmOutages(origin link.NodeID, report *VisitReport) {
	history, conditions := &c.lifecycle.Outages, c.shard.conditions
	var remaining []unconfirmedOutage
	for _, pending := range history.Unconfirmed {
		if conditions.HasRules(RulesOfFormat7) && pending.Cores == (link.Cores{}) && slices.Contains(history.Cores[:], origin) {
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
		hasRestarted := report.StartSeconds != 0 && age-report.Through.Sub(report.getProcessStart()) > VisitCheckpointInterval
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

func (h *outageHistory) removeOutage(removed Outage) {
	h.Outages = slices.DeleteFunc(h.Outages, func(outage Outage) bool { return outage == removed })
}

// HasRunningClass reports whether any class has not ended.
func (s *Shard) HasRunningClass() bool {
	for _, state := range s.classes {
		if !state.head.Ended {
			return true
		}
	}
	return false
}

func (s *Shard) applyTick(index uint64, statuses []CoreStatus, output Output) {
	statuses = slices.DeleteFunc(statuses, func(status CoreStatus) bool {
		return subtractSeconds(s.conditions.UnixSeconds, status.Query.UnixSeconds).Abs() > maxStatusAge
	})
	for _, state := range s.classes {
		// A class that no entry has changed is in no snapshot, so only some replicas have it.
		if state.version.changedIndex == 0 || state.head.Ended && len(state.lifecycle.Cores.Watched) == 0 ||
			!state.version.admitEntry(index) {
			continue
		}
		state.recordAvailability()
		for i := range statuses {
			state.applyCoreStatus(&statuses[i])
		}
		if !state.head.Ended {
			state.expireIdleRemovals(output)
			state.expireDelayedRemovals(statuses, output)
		}
	}
}

// recordAvailability precedes the other effects of an entry on the class.
func (c *classState) recordAvailability() {
	c.advanceQuizLogClock(c.lifecycle.Outages.AvailableUnixSeconds)
	c.lifecycle.Outages = c.getOutageHistory()
}

// getOutageHistory includes the outage that the entry being applied ends.
func (c *classState) getOutageHistory() outageHistory {
	history := c.lifecycle.Outages
	if c.head.Ended || !c.shard.conditions.HasRules(RulesOfFormat4) {
		return history
	}
	start, end := history.AvailableUnixSeconds, c.shard.conditions.UnixSeconds
	history.AvailableUnixSeconds = end
	// A step back to another leader's clock can hide an outage of any length.
	start, end = min(start, end), max(start, end)
	duration := time.Duration(end-start) * time.Second
	// A class from disk formats 1 to 3 has had entries without a time.
	if start == 0 && end != 0 && c.head.Index == 0 && len(c.recorders) == 0 {
		history.Outages = []Outage{{EndUnixSeconds: end}}
	} else if start == 0 && c.shard.conditions.HasRules(RulesOfFormat7) {
		history.HasUndatedEntries = end != 0
	}
	// Nothing dates the backup of such a class, so a restore may have dropped any part of its earlier time.
	if history.HasUndatedEntries && c.shard.conditions.LogEpoch != 0 && history.Cores == (link.Cores{}) {
		history.Outages, history.HasUndatedEntries = []Outage{{EndUnixSeconds: end}}, false
	}
	if start == 0 || duration <= maxEntryInterval {
		return history
	}
	history.RecoveryUnixSeconds = history.AvailableUnixSeconds
	// An outage within VisitCheckpointInterval loses no more than the death of a recorder does at any time.
	if duration <= VisitCheckpointInterval {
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

// DecodeAttendancePage applies the page's DatedPeriods, and moves its Outages into its Gaps. The class was created at startUnixSeconds,
// which its shard does not know.
func DecodeAttendancePage(data []byte, startUnixSeconds uint32) (page AttendancePage, err error) {
	if err := DecodeBody(data, &page); err != nil {
		return page, err
	}
	page.correctTimes(startUnixSeconds)
	convertSeconds := func(unixSeconds uint32) timeline.ClassTime {
		return timeline.ClassOrigin.Add(time.Duration(max(unixSeconds, startUnixSeconds)-startUnixSeconds) * time.Second)
	}
	var union []interval
	for _, gap := range page.Gaps {
		union = addInterval(union, interval(gap))
	}
	for _, outage := range page.Outages {
		gap := interval{Start: convertSeconds(outage.StartUnixSeconds), End: convertSeconds(outage.EndUnixSeconds)}
		if outage.StartUnixSeconds != 0 || gap.End.Sub(gap.Start) > VisitCheckpointInterval {
			union = addInterval(union, gap)
		}
	}
	page.Gaps, page.Outages = convertToGaps(union), nil
	return page, nil
}
