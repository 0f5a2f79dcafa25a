package node

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func (p *process) hasRole(id link.NodeID, role config.Role) bool {
	node := p.settings.Load().nodes[id]
	return node != nil && node.Role == role
}

func (p *process) hasRelayDeparted(id link.NodeID) bool {
	current := p.settings.Load()
	member := current.roster.GetMember(id)
	return current.nodes[id] == nil && member != nil && member.Role == string(config.RoleRelay)
}

func (p *process) isMember(id link.NodeID, fingerprint [sha256.Size]byte) bool {
	node := p.settings.Load().nodes[id]
	return node != nil && (node.Fingerprint == fingerprint || fingerprint == [sha256.Size]byte{})
}

// verifyNode accepts a media connection only with the certificate that the record of the node expected pins.
func (p *process) verifyNode(chain [][]byte, expected link.NodeID) error {
	if len(chain) == 0 {
		return errors.New("peer sent no certificate")
	}
	if fingerprint := auth.GetFingerprint(chain[0]); !p.isMember(expected, fingerprint) {
		return fmt.Errorf("the cluster has no node %d with fingerprint %s", expected, fingerprint)
	}
	return nil
}

// verifyMember refuses the mesh certificate of a node that is no member, or that has been issued another. An enrolled node's
// certificate expires by the roster's time, which stands still without a quorum.
func (p *process) verifyMember(id link.NodeID, certificate *x509.Certificate) error {
	current := p.settings.Load()
	switch node := current.nodes[id]; {
	case node == nil || !node.IsEnrolled():
		return p.verifyNode([][]byte{certificate.Raw}, id)
	case auth.GetKeyDigest(certificate) != node.KeyDigest ||
		!slices.Equal(certificate.Subject.OrganizationalUnit, []string{string(node.Role)}):
		return fmt.Errorf("the certificate lacks the key or the role of %s", node.Name)
	case min(p.clock.GetTime().Unix(), int64(current.roster.UnixSeconds)) > certificate.NotAfter.Unix():
		return fmt.Errorf("the certificate of %s expired at %s", node.Name, certificate.NotAfter.Format(time.RFC3339))
	}
	return nil
}

// checkTicketNodes refuses the ticket of a node that is no member. It also keeps relays and recorders out of the ticket's cores,
// because they can seal tickets, and would otherwise be taken for a core of the class.
func (p *process) checkTicketNodes(identity *link.Identity) error {
	if identity.Node != 0 && p.settings.Load().nodes[identity.Node] == nil {
		return fmt.Errorf("the ticket is that of node %d, which is no member", identity.Node)
	}
	if p.isRecorder(identity.Node) && slices.Contains(identity.Class.Cores[:], identity.Node) {
		return fmt.Errorf("the ticket names the recorder %d as a core", identity.Node)
	}
	if slices.ContainsFunc(identity.Class.Cores[:], func(core link.NodeID) bool { return p.hasRole(core, config.RoleRelay) }) {
		identity.Class.Cores = p.getTopology().MaskRelays(identity.Class.Cores)
	}
	return nil
}

// mayJoinRoute reports whether a gateway has issued the route of identity, or identity is a node that may join every class.
func (p *process) mayJoinRoute(key *auth.ProofKey, identity *link.Identity) bool {
	isExempt := identity.Role == link.RoleNode && (p.hasRole(identity.Node, config.RoleCore) || p.isRecorder(identity.Node))
	return isExempt || key.VerifyRoute(identity.Class)
}
