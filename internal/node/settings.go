package node

import (
	"cmp"
	"crypto/tls"
	"maps"
	"math"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/webhook"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/wire"
)

// listedNodes holds what the cluster file lists or has ever listed.
type listedNodes struct {
	listedRoles map[link.NodeID]config.Role
	// listedCertificates has the lowest config.Cluster.LastNodeID of a file that does not precede the certificate's node.
	listedCertificates map[auth.Fingerprint]link.NodeID
}

// fileSettings is what a node has read from its own files. An enrolled node has it from its enrolment.
type fileSettings struct {
	file *config.Cluster
	listedNodes
	tokenKeyDigest string
	// publicCertificate is nil unless the node is a gateway with one.
	publicCertificate *tls.Certificate
	webhook           webhook.Endpoint
}

// settings is a node's view of the cluster, which a reload or a change of the membership replaces. It is never modified.
type settings struct {
	fileSettings
	roster *membership.Roster
	// cluster is file merged with roster.
	cluster  *config.Cluster
	topology *placement.Topology
	domains  map[link.NodeID]link.Domain
	nodes    map[link.NodeID]*config.Node
	// revokedNodes is wire.Notice.RevokedNodes.
	revokedNodes []link.NodeID
	// gateways and floors spare the periodic tasks a search of all nodes.
	gateways, floors []*config.Node
}

func newFileSettings(file *config.Cluster, secrets *config.Secrets, former listedNodes) fileSettings {
	listed := listedNodes{map[link.NodeID]config.Role{}, map[auth.Fingerprint]link.NodeID{}}
	maps.Copy(listed.listedRoles, former.listedRoles)
	maps.Copy(listed.listedCertificates, former.listedCertificates)
	for index := range file.Nodes {
		node := &file.Nodes[index]
		listed.listedRoles[node.ID] = node.Role
		if _, isKnown := listed.listedCertificates[node.Fingerprint]; !isKnown {
			listed.listedCertificates[node.Fingerprint] = min(node.ID, file.LastNodeID)
		}
	}
	return fileSettings{
		file: file, listedNodes: listed, tokenKeyDigest: secrets.GetTokenKeyDigest(),
		publicCertificate: secrets.PublicCertificate, webhook: webhook.Endpoint{URL: file.WebhookURL, Keys: secrets.WebhookKeys},
	}
}

// newSettings gives a gateway only the fixed nodes of its own file, because it vouches for them to the directory.
func newSettings(self *config.Node, files fileSettings, roster *membership.Roster) *settings {
	deletedRoles := files.mapDeletedRoles(roster)
	cluster := files.file.MergeRoster(roster, self.ID,
		func(id link.NodeID) bool { return self.Role != config.RoleGateway && deletedRoles[id] == "" })
	s := &settings{
		fileSettings: files, roster: roster, cluster: cluster, topology: cluster.GetTopology(),
		nodes:    make(map[link.NodeID]*config.Node, len(cluster.Nodes)),
		gateways: cluster.GetNodes(config.RoleGateway), floors: cluster.GetNodes(config.RoleFloor),
	}
	for index := range cluster.Nodes {
		s.nodes[cluster.Nodes[index].ID] = &cluster.Nodes[index]
	}
	s.domains, s.revokedNodes = s.topology.GetDomains(), s.findRevokedCores(deletedRoles)
	return s
}

// findLastNodeID returns the ID of the newest node whose addition the cluster file follows.
func (f *fileSettings) findLastNodeID() link.NodeID {
	lastID := f.file.LastNodeID
	for index := range f.file.Nodes {
		lastID = max(lastID, f.file.Nodes[index].ID)
	}
	return lastID
}

// mapDeletedRoles returns the role of each node that the cluster file has deleted if it lacks the node. That is every node that a
// file has listed, except the members of roster whose addition this file precedes.
func (f *fileSettings) mapDeletedRoles(roster *membership.Roster) map[link.NodeID]config.Role {
	roles, lastID := maps.Clone(f.listedRoles), f.findLastNodeID()
	for index := range roster.Members {
		if member := &roster.Members[index]; f.listedCertificates[member.Fingerprint] > lastID {
			delete(roles, member.ID)
		}
	}
	return roles
}

// listRevokedEntries returns the names of the nodes that the cluster file lists with a revoked certificate.
func (f *fileSettings) listRevokedEntries(roster *membership.Roster) (names []string) {
	for index := range f.file.Nodes {
		if node := &f.file.Nodes[index]; roster.IsCertificateRevoked(node.Fingerprint) {
			names = append(names, node.Name)
		}
	}
	return names
}

// listPendingRevocations returns a change for each certificate that the cluster file has lost, and that roster still accepts. A file
// has not lost a node whose addition it precedes. A file with a revoked entry revokes nothing: it is older than another gateway's, so
// what it lacks may have been added later.
func (f *fileSettings) listPendingRevocations(roster *membership.Roster) (changes []membership.Change) {
	if len(f.listRevokedEntries(roster)) > 0 {
		return nil
	}
	deleted := maps.Clone(f.listedCertificates)
	lastID := f.findLastNodeID()
	for index := range f.file.Nodes {
		delete(deleted, f.file.Nodes[index].Fingerprint)
	}
	for fingerprint, minLastID := range deleted {
		if lastID >= minLastID && !roster.IsCertificateRevoked(fingerprint) {
			revoked := membership.Member{Description: membership.Description{Fingerprint: fingerprint}}
			changes = append(changes, membership.Change{Kind: membership.ChangeRevokeCertificate, Member: revoked})
		}
	}
	return changes
}

// findRevokedCores returns the cores that an operator has revoked or deleted from the cluster file. If there are more than
// wire.MaxRevokedNodeCount, it returns the latest, to which clients may still be connected.
func (s *settings) findRevokedCores(deletedRoles map[link.NodeID]config.Role) []link.NodeID {
	revisions := map[link.NodeID]uint64{}
	for id, role := range deletedRoles {
		if role == config.RoleCore && s.nodes[id] == nil {
			revisions[id] = 0
		}
	}
	for index := range s.roster.Members {
		switch member := &s.roster.Members[index]; {
		case member.Role != string(config.RoleCore) || s.nodes[member.ID] != nil:
		case member.Status == membership.StatusActive && deletedRoles[member.ID] != "":
			// The directory has yet to learn of the deletion.
			revisions[member.ID] = math.MaxUint64
		case member.Status == membership.StatusRevoked || !member.IsEnrolled() && member.Status != membership.StatusActive:
			revisions[member.ID] = member.Revision
		}
	}
	revoked := slices.SortedFunc(maps.Keys(revisions), func(a, b link.NodeID) int {
		return cmp.Or(cmp.Compare(revisions[b], revisions[a]), cmp.Compare(b, a))
	})
	return revoked[:min(len(revoked), wire.MaxRevokedNodeCount)]
}

// outdatesEndpointsOf reports whether clients may hold an endpoint from previous that is no longer valid.
func (s *settings) outdatesEndpointsOf(previous *settings) bool {
	for id, old := range previous.nodes {
		if node := s.nodes[id]; node == nil || node.GetPublicMediaAddress() != old.GetPublicMediaAddress() ||
			node.SecondMediaAddress != old.SecondMediaAddress {
			return true
		}
	}
	return !slices.Equal(s.revokedNodes, previous.revokedNodes) || len(s.topology.Cores) != len(previous.topology.Cores)
}

func (s *settings) getPeers() map[link.NodeID]netip.AddrPort {
	peers := make(map[link.NodeID]netip.AddrPort, len(s.nodes))
	for id, node := range s.nodes {
		peers[id] = node.ControlAddress
	}
	return peers
}

// getFallbackAddress returns the cluster file's media address of node, if the node has registered another. Without a quorum, a
// node that restarts at a new address cannot register it.
func (s *settings) getFallbackAddress(node *config.Node) netip.AddrPort {
	if listed := s.file.GetNode(node.ID); listed != nil && listed.MediaAddress != node.MediaAddress {
		return listed.MediaAddress
	}
	return netip.AddrPort{}
}

// getCluster returns the cluster file of the last reload, merged with the membership.
func (p *process) getCluster() *config.Cluster { return p.settings.Load().cluster }

func (p *process) getTopology() *placement.Topology { return p.settings.Load().topology }

// getRevokedNodes returns a slice that the caller must not modify.
func (p *process) getRevokedNodes() []link.NodeID { return p.settings.Load().revokedNodes }

// mergeSettings combines files with the newest roster. An enrolled node has no files, and ignores the argument.
func (p *process) mergeSettings(files fileSettings) *settings {
	roster := p.members.GetRoster()
	if p.enrolled != nil {
		files = p.enrolled.getFileSettings(roster)
	}
	merged := newSettings(p.self, files, roster)
	p.addressCorrections.applyTo(merged.nodes)
	return merged
}

// storeSettings applies the result of mergeSettings. After the start, only the goroutine of the reloads calls it.
func (p *process) storeSettings(files fileSettings, hasNewFiles bool) {
	next := p.mergeSettings(files)
	previous := p.settings.Swap(next)
	p.mesh.SetPeers(next.getPeers())
	if p.handleReload != nil {
		p.handleReload(next.cluster, hasNewFiles || next.outdatesEndpointsOf(previous))
	}
	sendSignal(p.cacheChanges)
}

func sendUnlessFull[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// sendSignal does nothing if channel already holds a signal.
func sendSignal(channel chan<- struct{}) { sendUnlessFull(channel, struct{}{}) }
