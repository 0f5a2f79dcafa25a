package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// This file accounts for the time in which a core sends no report on a class. The core may be idle, or may serve a lesson behind a
// partition. So a shard's leader queries the cores at each tick, and the next tick carries their answers.

// maxStatusAge bounds the time from a query to the entry with its status, and so the error of getStartUnixSeconds.
const maxStatusAge = 4 * TickInterval

// CoreQuery has the Conditions of the leader that sends it.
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
	// PauseAgeSeconds and ResumeAgeSeconds are the times since the start and the end of the process's last pause, or 0.
	PauseAgeSeconds  uint32 `cbor:"5,keyasint,omitempty"`
	ResumeAgeSeconds uint32 `cbor:"6,keyasint,omitempty"`
}

// getStartUnixSeconds returns the latest time at which the core's process can have started, given that of the status's entry.
func (s *CoreStatus) getStartUnixSeconds(entryUnixSeconds uint32) uint32 {
	return entryUnixSeconds - min(s.UptimeSeconds, entryUnixSeconds)
}

// coreHistory holds what the statuses say about the cores of one class.
type coreHistory struct {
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
func (h coreHistory) IsZero() bool { return len(h.Watched)+len(h.Losses) == 0 }

func (h coreHistory) findCore(node link.NodeID) int {
	return slices.IndexFunc(h.Watched, func(watched watchedCore) bool { return watched.Node == node })
}

// ListWatchedCores returns, in ascending order, the cores from which any class expects a CoreStatus.
func (s *Shard) ListWatchedCores() (nodes []link.NodeID) {
	for _, state := range s.classes {
		for _, watched := range state.lifecycle.Cores.Watched {
			if index, isFound := slices.BinarySearch(nodes, watched.Node); !isFound {
				nodes = slices.Insert(nodes, index, watched.Node)
			}
		}
	}
	return nodes
}

func (c *classState) watchCores(cores link.Cores) {
	h, conditions := &c.lifecycle.Cores, c.shard.conditions
	for _, node := range cores.GetNodes() {
		if conditions.HasRules(RulesOfFormat7) && conditions.UnixSeconds != 0 && h.findCore(node) < 0 {
			h.Watched = append(h.Watched, watchedCore{Node: node, ThroughUnixSeconds: conditions.UnixSeconds})
		}
	}
}

// applyCoreStatus follows recordAvailability.
func (c *classState) applyCoreStatus(status *CoreStatus) {
	h, outages, now := &c.lifecycle.Cores, &c.lifecycle.Outages, c.shard.conditions.UnixSeconds
	index := h.findCore(status.Node)
	if index < 0 {
		return
	}
	startedAt := status.getStartUnixSeconds(now)
	h.Losses = appendSilence(h.Losses, h.Watched[index].ThroughUnixSeconds, min(startedAt, outages.AvailableUnixSeconds))
	h.Watched[index].ThroughUnixSeconds = status.Query.UnixSeconds
	if slices.Contains(status.UnreportedClasses, c.id) {
		return
	}
	// A relay that has had students keeps the class clock, and can record visits while no core hosts the class.
	outages.confirmByStatus(status, startedAt, len(c.students) > 0)
	if !slices.Contains(outages.Cores[:], status.Node) || c.head.Ended && status.Query.UnixSeconds >= outages.AvailableUnixSeconds {
		h.Watched = slices.Delete(h.Watched, index, index+1)
	}
}

// confirmByStatus is confirmOutages for a core that has nothing to report, and whose process has run since startUnixSeconds.
// With needsReport, an outage that every core has confirmed remains until confirmOutages gets a core's report.
func (h *outageHistory) confirmByStatus(status *CoreStatus, startUnixSeconds uint32, needsReport bool) {
	var remaining []unconfirmedOutage
	for _, pending := range h.Unconfirmed {
		hasRunThroughout := status.Query.UnixSeconds >= pending.Outage.EndUnixSeconds &&
			subtractSeconds(startUnixSeconds, pending.Outage.StartUnixSeconds) <= VisitCheckpointInterval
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

// listCoreSilences returns the periods that may hide a part of the class's lesson. A dead core cannot be told from one that
// serves the class behind a partition, so every silence counts. Before disk format 8, a report with any time attended omitted them.
func (c *classState) listCoreSilences() []Outage {
	h := &c.lifecycle.Cores
	silences, end := slices.Clone(h.Losses), c.getOutageHistory().AvailableUnixSeconds
	for _, watched := range h.Watched {
		silences = appendSilence(silences, watched.ThroughUnixSeconds, end)
	}
	if len(silences) == 0 || !c.shard.conditions.HasRules(RulesOfFormat8) && c.hasTimeAttended() {
		return nil
	}
	return silences
}

func (c *classState) hasTimeAttended() bool {
	taught := c.listTaughtPeriods()
	return len(taught) > 0 && slices.ContainsFunc(c.students, func(student *member) bool {
		var record StudentRecord
		c.summarizeVisits(&student.Visits, taught, &record)
		return record.Attended > 0
	})
}

// appendSilence appends the period from start to end if it exceeds MaxReportDelay. Beyond maxOutageCount it extends the last.
func appendSilence(silences []Outage, start, end uint32) []Outage {
	if subtractSeconds(end, start) <= MaxReportDelay {
		return silences
	}
	if count := len(silences); count == maxOutageCount {
		last := silences[count-1]
		silences, start, end = silences[:count-1], min(start, last.StartUnixSeconds), max(end, last.EndUnixSeconds)
	}
	return append(silences, Outage{StartUnixSeconds: start, EndUnixSeconds: end})
}

func subtractSeconds(endUnixSeconds, startUnixSeconds uint32) time.Duration {
	return time.Duration(int64(endUnixSeconds)-int64(startUnixSeconds)) * time.Second
}
