package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// peerTimeout is the heartbeat age at which a peer counts as failed.
	peerTimeout = 150 * time.Millisecond
	// steadyDelay outlasts the intervals between repeated stalls, each of which would make the spare core fetch the keyframes again.
	steadyDelay = 2 * time.Second
)

var peerDemand = stream.Demand{Active: true, Video: wire.AllVideo, Delay: stream.MaxAudioAge}

// peer is the subscription to another core of the class.
type peer struct {
	*stream.Source
}

func (p *peer) isAlive(now timeline.Instant) bool { return p.IsDelivering(now, peerTimeout) }

func (p *peer) hasTeacher(now timeline.Instant) bool {
	return p.isAlive(now) && p.GetHeartbeat().TeacherCore == p.GetTarget().Node
}

func isPeer(identity *link.Identity) bool {
	return identity.Role == link.RoleNode && identity.Node != 0 && slices.Contains(identity.Class.Cores[:], identity.Node)
}

// updatePeers reads the peers' heartbeats. It stops subscribing well before an idle class is dropped,
// or the cores would keep recreating the class on each other.
func (h *hostedClass) updatePeers(now timeline.Instant) {
	if h.subscriberCount > 0 {
		h.idleSince = now
	}
	var newestEvent class.EventIndex
	for index := range h.peers {
		p := &h.peers[index]
		p.IsClockPeer = !slices.Contains(h.route.Cores[:h.rank], p.GetTarget().Node)
		if heartbeat := p.GetHeartbeat(); p.isAlive(now) {
			newestEvent = max(newestEvent, heartbeat.EventIndex)
			if heartbeat.HasChildren {
				h.idleSince = now
			}
		}
	}
	h.channel.ConfirmEvents(now, newestEvent)
	if now.Sub(h.idleSince) > idleTimeout/2 {
		h.upstream.Close()
		h.peers = nil
	} else if h.peers == nil {
		h.dialPeers()
	}
}

// splitsStage returns wire.Heartbeat.SplitsStage.
func (h *hostedClass) splitsStage() bool {
	return h.findTeacher() == nil && slices.ContainsFunc(h.people, (*person).carriesMedia)
}

// arePeersSteady reports whether the cores only back each other up. Each of them then hears the others and reaches floor control, and
// the whole stage is at one of them. So neither a voice on stage nor a stamp depends on what they exchange, and they can batch it.
func (h *hostedClass) arePeersSteady(now timeline.Instant) bool {
	for index := range h.peers {
		p := &h.peers[index]
		if heartbeat := p.GetHeartbeat(); !p.IsDelivering(now, inputTimeout) || heartbeat.MissesCore || !heartbeat.HasQuorum ||
			heartbeat.SplitsStage {
			return false
		}
	}
	return !h.splitsStage() && h.core.floor.ReachesQuorum(now, h.route)
}

// updatePeerLinks reduces the traffic between steady cores. The spare core, which no child uses, then takes no video either. It gets
// the cached keyframes with its first child, or as soon as a core fails.
func (h *hostedClass) updatePeerLinks(now timeline.Instant) {
	if !h.arePeersSteady(now) {
		h.unsteadyAt = now
	}
	h.isSteady = now.Sub(h.unsteadyAt) >= steadyDelay
	h.channel.SetPeerPacing(h.isSteady)
	demand := peerDemand
	if h.isSteady && !h.channel.HasActiveChild() {
		demand.Video = 0
	}
	for _, p := range h.peers {
		p.SetDemand(demand)
	}
}

func (h *hostedClass) dialPeers() {
	h.peers = []peer{}
	for _, node := range h.route.Cores.GetNodes() {
		if node != h.core.config.Self {
			source := h.upstream.AddSource(link.Address{Node: node}, stream.Policy{IsProvisioned: true})
			source.SetDemand(peerDemand)
			h.peers = append(h.peers, peer{Source: source})
		}
	}
}

// findTeacherPeer returns the first live peer that has the teacher, or nil.
func (h *hostedClass) findTeacherPeer(now timeline.Instant) *peer {
	for index := range h.peers {
		if h.peers[index].hasTeacher(now) {
			return &h.peers[index]
		}
	}
	return nil
}

func (h *hostedClass) hasEveryPeer(now timeline.Instant) bool {
	return !slices.ContainsFunc(h.peers, func(p peer) bool { return !p.isAlive(now) })
}
