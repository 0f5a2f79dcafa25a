package core

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// sendAliveMessages returns the next deadline.
func (c *Core) sendAliveMessages(now timeline.Instant) timeline.Instant {
	if c.config.GetGateways == nil || c.host.State.IsDraining {
		return timeline.Never
	}
	if now >= c.aliveAt {
		c.aliveAt = now.Add(reroute.Interval)
		for _, gateway := range c.config.GetGateways() {
			c.mesh.Send(link.Address{Node: gateway}, reroute.NewAliveMessage())
		}
	}
	return c.aliveAt
}

// openIfAttested opens the unassigned connection conn if its first datagram shows that this node is a core of the class, and
// otherwise closes it.
func (c *Core) openIfAttested(now timeline.Instant, conn link.ConnID, peer link.Identity, datagram []byte) {
	delete(c.unassigned, conn)
	signer := fanout.Signer{Route: peer.Class, Sign: c.config.Floor.Sign}
	if attestation := wire.FindAttestation(datagram, wire.AttestationCores); attestation != nil && signer.VerifyAttestation(attestation) {
		var teacherCore link.NodeID
		if hosted := c.findClass(peer.Class.ID); hosted != nil {
			teacherCore = hosted.trackTeacherCore(now)
		}
		c.coreChanges.AddAttestation(now, peer.Class, attestation, teacherCore, c.changeCores)
	}
	if slices.Contains(c.coreChanges.UpdateIdentity(&peer).Class.Cores[:], c.config.Self) {
		c.HandleOpen(now, conn, &peer)
	} else {
		c.host.Network.Close(conn)
	}
}

func (c *Core) applyAttestedChanges(now timeline.Instant) {
	// changeCores can delete the class.
	for index := len(c.classes) - 1; index >= 0; index-- {
		hosted := c.classes[index]
		attestation := &hosted.upstream.Attestations[wire.AttestationCores]
		c.coreChanges.AddAttestation(now, hosted.route, attestation, hosted.trackTeacherCore(now), c.changeCores)
	}
}

// trackTeacherCore updates lastTeacherCore and returns it, or 0 if it is a peer that has failed.
func (h *hostedClass) trackTeacherCore(now timeline.Instant) link.NodeID {
	h.lastTeacherCore = cmp.Or(h.getTeacherCore(now), h.lastTeacherCore)
	isLivePeer := slices.ContainsFunc(h.peers, func(p peer) bool { return p.GetTarget().Node == h.lastTeacherCore && p.isAlive(now) })
	if h.lastTeacherCore != h.core.config.Self && !isLivePeer {
		return 0
	}
	return h.lastTeacherCore
}

// changeCores connects a hosted class to its new peers, or drops it if this core has lost its position.
func (c *Core) changeCores(now timeline.Instant, change link.CoreChange) {
	hosted := c.findClass(change.Class)
	switch {
	case hosted == nil || change.Generation == 0:
	case change.Cores[hosted.rank] != c.config.Self:
		hosted.closeClass(now)
		c.classes = slices.DeleteFunc(c.classes, func(h *hostedClass) bool { return h == hosted })
	default:
		hosted.route.Cores = change.Cores
		hosted.upstream.ChangeCores(now, change.Cores)
		c.server.ChangeCores(now, hosted.channel, change)
	}
}
