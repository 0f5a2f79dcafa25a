package availability

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// This file accounts for the time in which a core sends no report on a class. The core may be idle, or may serve a lesson behind a
// partition. So a shard's leader queries the cores at each tick, and the next tick carries their answers.

// maxStatusAge bounds the time from a query to the entry with its status, and so the error of GetStartUnixSeconds.
const maxStatusAge = 4 * TickInterval

// CoreQuery has the replicated.Conditions of the leader that sends it.
type CoreQuery struct {
	UnixSeconds uint32        `cbor:"1,keyasint"`
	LogEpoch    link.LogEpoch `cbor:"2,keyasint,omitempty"`
}

// CoreStatus answers Query. The log has all that the core's process has seen of the shard's classes, except for UnreportedClasses.
type CoreStatus struct {
	Query             CoreQuery  `cbor:"1,keyasint"`
	UptimeSeconds     uint32     `cbor:"2,keyasint,omitempty"`
	UnreportedClasses []class.ID `cbor:"3,keyasint,omitempty"`
	// Node is set by the leader.
	Node link.NodeID `cbor:"4,keyasint,omitempty"`
	// PauseAgeSeconds and ResumeAgeSeconds are the times since the start and the end of the process's last pause, or 0. Only entries
	// before disk format 10 have them, for package legacy.
	PauseAgeSeconds  uint32 `cbor:"5,keyasint,omitempty"`
	ResumeAgeSeconds uint32 `cbor:"6,keyasint,omitempty"`
	// PreviousStartUnixSeconds, if set, is the start of the core's previous process. The log has all that this has seen too, except for
	// PreviousClasses. Disk format 9 adds both.
	PreviousStartUnixSeconds uint32     `cbor:"720,keyasint,omitempty"`
	PreviousClasses          []class.ID `cbor:"721,keyasint,omitempty"`
}

// IsStale reports whether the status is too old for the entry with the time entryUnixSeconds.
func (s *CoreStatus) IsStale(entryUnixSeconds uint32) bool {
	return replicated.SubtractSeconds(entryUnixSeconds, s.Query.UnixSeconds).Abs() > maxStatusAge
}

// GetStartUnixSeconds returns the latest time at which the core's process can have started, given that of the status's entry.
func (s *CoreStatus) GetStartUnixSeconds(entryUnixSeconds uint32) uint32 {
	return entryUnixSeconds - min(s.UptimeSeconds, entryUnixSeconds)
}

// CoreHistory holds what the statuses say about the cores of one class.
type CoreHistory struct {
	// Watched includes each replaced core that has been silent since, because it can still serve the class behind a partition.
	Watched []watchedCore `cbor:"1,keyasint,omitempty"`
	// Losses are the periods between the last status of a core's process and the start of the next process.
	Losses []Outage `cbor:"2,keyasint,omitempty"`
}

type watchedCore struct {
	_                  struct{} `cbor:",toarray"`
	Node               link.NodeID
	ThroughUnixSeconds uint32
}

// IsZero omits a history with empty slices from a snapshot, as it does a restored one.
func (h CoreHistory) IsZero() bool { return len(h.Watched)+len(h.Losses) == 0 }

func (h CoreHistory) findCore(node link.NodeID) int {
	return slices.IndexFunc(h.Watched, func(watched watchedCore) bool { return watched.Node == node })
}

// ListWatchedCores returns the cores from which the class expects a CoreStatus.
func (t *Tracker) ListWatchedCores() (nodes []link.NodeID) {
	for _, watched := range t.cores.Watched {
		nodes = append(nodes, watched.Node)
	}
	return nodes
}

func (t *Tracker) watchCores(cores link.Cores) {
	h, conditions := &t.cores, t.state.Conditions
	for _, node := range cores.GetNodes() {
		if conditions.HasRules(replicated.RulesOfFormat7) && conditions.UnixSeconds != 0 && h.findCore(node) < 0 {
			h.Watched = append(h.Watched, watchedCore{Node: node, ThroughUnixSeconds: conditions.UnixSeconds})
		}
	}
}

// ApplyCoreStatus follows RecordEntry for a tick with status. id is the class's.
func (t *Tracker) ApplyCoreStatus(status *CoreStatus, id class.ID, hasStudents bool) {
	h, outages, now := &t.cores, &t.outages, t.state.UnixSeconds
	index := h.findCore(status.Node)
	if index < 0 {
		return
	}
	startedAt := status.GetStartUnixSeconds(now)
	if status.PreviousStartUnixSeconds != 0 && !hasStudents && !slices.Contains(status.PreviousClasses, id) {
		// No node can have recorded a visit through this core, so its two processes equal one that has been idle in between.
		startedAt = min(startedAt, status.PreviousStartUnixSeconds)
	}
	h.Losses = appendSilence(h.Losses, h.Watched[index].ThroughUnixSeconds, min(startedAt, outages.AvailableUnixSeconds))
	h.Watched[index].ThroughUnixSeconds = status.Query.UnixSeconds
	if slices.Contains(status.UnreportedClasses, id) {
		return
	}
	// A relay that has had students keeps the class clock, and can record visits while no core hosts the class.
	outages.confirmByStatus(status, startedAt, hasStudents)
	if !slices.Contains(outages.Cores[:], status.Node) || t.state.Head.Ended && status.Query.UnixSeconds >= outages.AvailableUnixSeconds {
		h.Watched = slices.Delete(h.Watched, index, index+1)
	}
}

// confirmByStatus is ConfirmOutages for a core that has nothing to report, and whose process has run since startUnixSeconds.
// With needsReport, an outage that every core has confirmed remains until ConfirmOutages gets a core's report.
func (h *OutageHistory) confirmByStatus(status *CoreStatus, startUnixSeconds uint32, needsReport bool) {
	var remaining []unconfirmedOutage
	for _, pending := range h.Unconfirmed {
		hasRunThroughout := status.Query.UnixSeconds >= pending.Outage.EndUnixSeconds &&
			replicated.SubtractSeconds(startUnixSeconds, pending.Outage.StartUnixSeconds) <= ReportInterval
		if rank := slices.Index(pending.Cores[:], status.Node); rank >= 0 && hasRunThroughout && status.Query.LogEpoch == pending.LogEpoch {
			pending.Cores[rank] = 0
			if pending.Cores == (link.Cores{}) && !needsReport {
				h.removeOutage(pending.Outage)
				continue
			}
		}
		remaining = append(remaining, pending)
	}
	h.Unconfirmed = remaining
}

// ListCoreSilences returns the periods that may hide a part of the class's lesson. A dead core cannot be told from one that
// serves the class behind a partition, so every silence counts.
func (t *Tracker) ListCoreSilences() []Outage {
	silences, end := slices.Clone(t.cores.Losses), t.getOutageHistory().AvailableUnixSeconds
	for _, watched := range t.cores.Watched {
		silences = appendSilence(silences, watched.ThroughUnixSeconds, end)
	}
	return silences
}

// appendSilence appends the period from start to end if it exceeds MaxReportDelay. Beyond maxOutageCount it extends the last.
func appendSilence(silences []Outage, start, end uint32) []Outage {
	if replicated.SubtractSeconds(end, start) <= MaxReportDelay {
		return silences
	}
	if count := len(silences); count == maxOutageCount {
		last := silences[count-1]
		silences, start, end = silences[:count-1], min(start, last.StartUnixSeconds), max(end, last.EndUnixSeconds)
	}
	return append(silences, Outage{StartUnixSeconds: start, EndUnixSeconds: end})
}
