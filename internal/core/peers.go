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
)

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

func (h *hostedClass) dialPeers() {
	h.peers = []peer{}
	for _, node := range h.route.Cores.GetNodes() {
		if node != h.core.config.Self {
			source := h.upstream.AddSource(link.Address{Node: node}, stream.Policy{IsProvisioned: true})
			source.SetDemand(stream.Demand{Active: true, Video: wire.AllVideo, Delay: stream.MaxAudioAge})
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
