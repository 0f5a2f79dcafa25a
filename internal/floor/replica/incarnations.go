package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file tracks the incarnations of a node's peers, by which it confirms their origins for witness.go.

// incarnationProbeInterval is the period at which a replica that has caught up asks a peer whose incarnation it has not heard.
const incarnationProbeInterval = 500 * time.Millisecond

// incarnationHistory holds a peer's last incarnations, in the order in which this process has seen them.
type incarnationHistory struct {
	observed []observedIncarnation
	// version counts the additions to observed.
	version uint64
}

type observedIncarnation struct {
	_  struct{} `cbor:",toarray"`
	ID uint64
	// WasHeard is set if the incarnation has sent a message while it was the last. A marker alone can be of any age.
	WasHeard bool
}

func (r *recovery) observeIncarnation(peer link.NodeID, id uint64, isHeard bool) {
	history := r.group.node.incarnationHistories[peer]
	if !slices.ContainsFunc(history.observed, func(observed observedIncarnation) bool { return observed.ID == id }) {
		history.observed = append(history.observed[max(0, len(history.observed)-maxIncarnationCount+1):], observedIncarnation{ID: id})
		history.version++
	}
	if last := &history.observed[len(history.observed)-1]; last.ID == id && isHeard {
		last.WasHeard = true
	}
	r.group.node.incarnationHistories[peer] = history
}

// observeMarkers precedes the acknowledgement of entries, and so the admission that a marker among them causes.
func (r *recovery) observeMarkers(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if origin, marker := parseEntry(entry); origin.Node == 0 && len(marker) == markerSize {
			r.observeIncarnation(link.NodeID(binary.BigEndian.Uint16(marker)), binary.BigEndian.Uint64(marker[2:]), false)
		}
	}
}

// probeIncarnations is needed because replicas that have caught up send no queries. It runs with the heartbeats, without a deadline.
func (r *recovery) probeIncarnations(now timeline.Instant) {
	if now < r.nextQuery {
		return
	}
	r.nextQuery = now.Add(incarnationProbeInterval)
	g := r.group
	for _, peer := range g.peers {
		if history := g.node.incarnationHistories[peer]; len(history.observed) == 0 || !history.observed[len(history.observed)-1].WasHeard {
			g.sendRecoveryQuery(peer, recoveryQuery{Incarnation: g.node.incarnation, Round: history.version, IsProbe: true})
		}
	}
}

// handleProbeAnswer makes the answering incarnation the last, unless another has been observed since the probe. It has then outlived
// all that are known, whose markers were therefore old.
func (r *recovery) handleProbeAnswer(peer link.NodeID, report *recoveryReport) {
	n := r.group.node
	history := n.incarnationHistories[peer]
	if report.Query.Incarnation != n.incarnation || report.Query.Round != history.version {
		return
	}
	history.observed = slices.DeleteFunc(history.observed, func(other observedIncarnation) bool { return other.ID == report.Incarnation })
	n.incarnationHistories[peer] = history
	r.observeIncarnation(peer, report.Incarnation, true)
}

// confirmsOrigin reports whether a peer has heard origin, and has since observed only incarnations of lineage.
func confirmsOrigin(history []observedIncarnation, origin uint64, lineage []uint64) bool {
	index := slices.Index(history, observedIncarnation{ID: origin, WasHeard: true})
	return index >= 0 &&
		!slices.ContainsFunc(history[index:], func(later observedIncarnation) bool { return !slices.Contains(lineage, later.ID) })
}
