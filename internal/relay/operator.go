package relay

import (
	"slices"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Inspect describes the classes and connections that query selects.
func (w *Worker) Inspect(now timeline.Instant, query status.Query) status.Report {
	classes := make([]fanout.InspectedClass, len(w.classes))
	for index, served := range w.classes {
		classes[index] = fanout.InspectedClass{ID: served.id, Channel: served.channel, Upstream: served.upstream}
	}
	return w.server.Inspect(now, w.config.Self.Node, query, classes)
}

// RenewAll sends every person a fresh ticket and relay list soon, and updates each class's candidate parents.
func (w *Worker) RenewAll(now timeline.Instant) {
	w.server.RenewAll(now)
	for _, served := range w.classes {
		if served.parents.ownHopCount > 0 {
			served.parents.removeDepartedRelays(w.config.HasRelayDeparted)
			// The route's cores may have been replaced since.
			served.parents.addFallbacks(slices.DeleteFunc(w.config.GetParents(served.route), func(node link.NodeID) bool {
				return slices.Contains(served.route.Cores[:], node)
			}))
		}
	}
}

// HasUnreportedVisits reports whether an exit would lose attendance.
func (w *Worker) HasUnreportedVisits() bool { return w.floor.HasUnreportedVisits() }

// EndVisits precedes an exit. It ends every visit, and returns HasUnreportedVisits.
func (w *Worker) EndVisits(now timeline.Instant) (hasUnreported bool) {
	w.server.EndVisits(now)
	return w.floor.FlushVisits(now)
}

// DismissRevokedPeople is fanout.Server.DismissRevokedPeople.
func (w *Worker) DismissRevokedPeople(now timeline.Instant, keyGeneration uint32) {
	w.server.DismissRevokedPeople(now, keyGeneration)
}

// MoveViewers is fanout.Server.MoveViewers.
func (w *Worker) MoveViewers(now timeline.Instant, targets []wire.Endpoint) {
	w.server.MoveViewers(now, targets)
}
