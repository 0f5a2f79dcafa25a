package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// handoverTimeout bounds the time in which the people of a replaced core get the new cores and move there.
const handoverTimeout = 3 * time.Second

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

// updateIdentity returns peer with the cores that this core uses for its class. A hosted class keeps its own while it is cut off.
func (c *Core) updateIdentity(peer *link.Identity) *link.Identity {
	hosted := c.findClass(peer.Class.ID)
	if hosted != nil && hosted.route.LogEpoch == peer.Class.LogEpoch && !slices.Contains(peer.Class.Cores[:], c.config.Self) {
		peer = new(*peer)
		peer.Class.Cores = hosted.route.Cores
	}
	if cores, isListed := c.firstCores[peer.Class.ID]; isListed && hosted == nil && !peer.Role.IsStaff() {
		peer = new(*peer)
		peer.Class.Cores = cores
	}
	return c.coreChanges.UpdateIdentity(peer)
}

func (c *Core) setFirstCores(now timeline.Instant, first reroute.FirstCores) {
	c.firstCores = first
	for _, hosted := range slices.Clone(c.classes) {
		if cores, isListed := first[hosted.route.ID]; isListed {
			c.closeIfCoresAreForged(now, hosted, cores)
		}
	}
}

// closeIfCoresAreForged closes a class that a relay's ticket may have opened with other cores than trueCores.
func (c *Core) closeIfCoresAreForged(now timeline.Instant, hosted *hostedClass, trueCores link.Cores) {
	if trueCores != hosted.route.Cores && !hosted.hasSignedCores && c.coreChanges.GetChange(hosted.route.ID).Generation == 0 {
		hosted.closeClass(now)
		c.classes = slices.DeleteFunc(c.classes, func(h *hostedClass) bool { return h == hosted })
	}
}

// openIfAttested opens the unassigned connection conn if its first datagram shows that this node is a core of the class, and
// otherwise closes it.
func (c *Core) openIfAttested(now timeline.Instant, conn link.ConnID, peer link.Identity, datagram []byte) {
	delete(c.unassigned, conn)
	signer := fanout.Signer{Route: peer.Class, CoreKeys: c.config.CoreKeys}
	attestation := wire.FindAttestation(datagram, wire.AttestationCores)
	if attestation != nil && signer.VerifyAttestation(attestation) != link.SignatureInvalid && c.isAttestedCore(attestation) {
		c.coreChanges.AddAttestation(now, peer.Class, attestation, c.changeCores)
	}
	if slices.Contains(c.coreChanges.UpdateIdentity(&peer).Class.Cores[:], c.config.Self) {
		c.HandleOpen(now, conn, &peer)
	} else {
		c.host.Network.Close(conn)
	}
}

func (c *Core) isAttestedCore(attestation *wire.Attestation) bool {
	cores := attestation.DecodeCoreChange(link.ClassRoute{}).Cores
	return slices.Contains(cores[:], c.config.Self)
}

// applyAttestedChanges gives up a class only on the quorum's side of a partition. On the other, its children may reach no successor.
func (c *Core) applyAttestedChanges(now timeline.Instant) {
	// changeCores can delete the class.
	for index := len(c.classes) - 1; index >= 0; index-- {
		hosted := c.classes[index]
		attestation := &hosted.upstream.Attestations[wire.AttestationCores]
		switch {
		case attestation.Version <= c.coreChanges.GetChange(hosted.route.ID).Generation:
		case c.isAttestedCore(attestation) || c.floor.ReachesQuorum(now, hosted.route) || hosted.hasPeerWithQuorum(now):
			c.coreChanges.AddAttestation(now, hosted.route, attestation, c.changeCores)
		default:
			c.server.AnnounceCores(now, hosted.channel, attestation.DecodeCoreChange(hosted.route))
		}
	}
}

// changeCores connects a hosted class to its new peers, or gives it up if this core has lost its position.
func (c *Core) changeCores(now timeline.Instant, change link.CoreChange) {
	hosted := c.findClass(change.Class)
	switch {
	case hosted == nil || change.Generation == 0:
	case !slices.Contains(change.Cores[:], c.config.Self):
		// The teacher may have no other node from which to learn of the change.
		hosted.replacedAt, hosted.channel.IsIsolated = now, true
		c.server.ChangeCores(now, hosted.channel, change)
	case change.Cores[hosted.rank] != c.config.Self || hosted.replacedAt != 0:
		hosted.closeClass(now)
		c.classes = slices.DeleteFunc(c.classes, func(h *hostedClass) bool { return h == hosted })
	default:
		hosted.route.Cores = change.Cores
		hosted.upstream.ChangeCores(now, change.Cores)
		if len(hosted.peers) >= len(change.Cores.GetNodes()) {
			hosted.upstream.Close()
			hosted.dialPeers()
		}
		c.server.ChangeCores(now, hosted.channel, change)
	}
}

func (h *hostedClass) closeIfReplaced(now timeline.Instant) bool {
	isDue := h.replacedAt != 0 && (len(h.people) == 0 || now.Sub(h.replacedAt) > handoverTimeout)
	if isDue {
		h.closeClass(now)
	}
	return isDue
}
