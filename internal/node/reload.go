package node

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// settings is what a reload replaces. It is never modified.
type settings struct {
	cluster           *config.Cluster
	topology          *placement.Topology
	domains           map[link.NodeID]link.Domain
	nodes             map[link.NodeID]*config.Node
	previousAddresses map[link.NodeID]previousAddress
	// addressOverrides is the result of findAddressOverrides.
	addressOverrides map[link.NodeID]mediaAddresses
	// revokedNodes is wire.Notice.RevokedNodes.
	revokedNodes []link.NodeID
	// gateways and floors spare the periodic tasks a search of all nodes.
	gateways, floors []*config.Node
	// digest covers what all copies of the cluster file share about the nodes.
	digest         string
	tokenKeyDigest string
	// publicCertificate is nil unless the node is a gateway with one.
	publicCertificate *tls.Certificate
}

// configStats shows whether the node runs with the files that the operator last gave it.
type configStats struct {
	Reloads uint64
	// LastReloadFailed is 1 or 0.
	LastReloadFailed, NodeCount int
	// CertificateExpirySeconds is the Unix time at which the first of the node's certificates expires.
	CertificateExpirySeconds int64
}

func newSettings(cluster *config.Cluster, secrets *config.Secrets) *settings {
	s := &settings{
		cluster: cluster, topology: cluster.GetTopology(), nodes: make(map[link.NodeID]*config.Node),
		publicCertificate: secrets.PublicCertificate,
	}
	s.domains = s.topology.GetDomains()
	s.gateways, s.floors = cluster.GetNodes(config.RoleGateway), cluster.GetNodes(config.RoleFloor)
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		s.nodes[node.ID] = node
	}
	s.digest, s.tokenKeyDigest = cluster.GetDigest(), secrets.GetTokenKeyDigest()
	s.revokedNodes = s.findRevokedNodes(nil, secrets.LastNodeID)
	return s
}

func (s *settings) getPeers() map[link.NodeID]netip.AddrPort {
	peers := make(map[link.NodeID]netip.AddrPort)
	for id, node := range s.nodes {
		peers[id] = node.ControlAddress
	}
	return peers
}

// getCluster returns the cluster file as of the last reload.
func (p *process) getCluster() *config.Cluster { return p.settings.Load().cluster }

func (p *process) getTopology() *placement.Topology { return p.settings.Load().topology }

func (p *process) isMember(id link.NodeID, fingerprint [sha256.Size]byte) bool {
	node := p.settings.Load().nodes[id]
	return node != nil && (node.Fingerprint == fingerprint || fingerprint == [sha256.Size]byte{})
}

// verifyMember refuses the certificate of a node that has left the cluster file, or has been issued another.
func (p *process) verifyMember(id link.NodeID, der []byte) error {
	if !p.isMember(id, auth.GetFingerprint(der)) {
		return fmt.Errorf("the cluster file has no node %d with fingerprint %s", id, auth.GetFingerprint(der))
	}
	return nil
}

func (p *process) getConfigStats() configStats {
	current := p.settings.Load()
	stats := configStats{
		Reloads: p.reloadCount.Load(), NodeCount: len(current.nodes), CertificateExpirySeconds: p.secrets.Certificate.Leaf.NotAfter.Unix(),
	}
	if p.hasFailedReload.Load() {
		stats.LastReloadFailed = 1
	}
	if current.publicCertificate != nil {
		stats.CertificateExpirySeconds = min(stats.CertificateExpirySeconds, current.publicCertificate.Leaf.NotAfter.Unix())
	}
	return stats
}

// applyReloads reads the cluster file and the secrets again for each value from reloads. Invalid files
// change nothing. In between, it follows the addresses that nodes report.
func (p *process) applyReloads(ctx context.Context, reloads <-chan func() (*config.Cluster, error)) error {
	ticker := time.NewTicker(addressReportInterval)
	defer ticker.Stop()
	p.publishAddresses()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			p.updateAddressOverrides()
			p.publishAddresses()
		case <-p.addressExchange.replies:
			p.updateAddressOverrides()
		case loadCluster := <-reloads:
			started := time.Now()
			cluster, err := loadCluster()
			if err == nil {
				err = p.applyCluster(ctx, cluster)
			}
			p.hasFailedReload.Store(err != nil)
			p.reloadCount.Add(1)
			if err != nil {
				p.logger.Error("reload failed; the previous configuration stays in use", "error", err)
			} else {
				p.logger.Info("configuration reloaded", "node_count", len(cluster.Nodes), "duration", time.Since(started))
			}
			p.publishAddresses()
		}
	}
}

func (p *process) applyCluster(ctx context.Context, cluster *config.Cluster) error {
	self := cluster.GetNode(p.self.ID)
	if self == nil {
		return fmt.Errorf("the cluster file has no node with this node's ID %d", p.self.ID)
	}
	if !reflect.DeepEqual(cluster.Floor, p.getCluster().Floor) {
		return fmt.Errorf("field floor changed from %v to %v, which a running node cannot follow", p.getCluster().Floor, cluster.Floor)
	}
	if field := self.FindFixedDifference(p.self); field != "" {
		return fmt.Errorf("field %s of this node changed, which needs a restart", field)
	}
	if p.self.Role == config.RoleFloor && cluster.DataDirectory != p.getCluster().DataDirectory {
		return errors.New("field data_directory changed, which needs a restart")
	}
	secrets, err := cluster.LoadSecrets(self)
	if err != nil {
		return err
	}
	if !secrets.Authority.Equal(p.secrets.Authority) {
		return errors.New("the authority's certificate ca.crt changed, which needs a restart")
	}
	// This is the last step that can fail, so that a refused reload binds nothing.
	if p.bindMediaAddress != nil {
		if err := p.bindMediaAddress(self.GetMediaListenAddress()); err != nil {
			return fmt.Errorf("field media_address of this node changed, and the running node cannot bind it: %w", err)
		}
	}
	if p.self.Role == config.RoleGateway {
		p.tokens.SetProvider(ctx, cluster.Tokens, p.logger)
		p.tokens.SetKeys(secrets.TokenKeys...)
		p.tokens.SetForeignKeys(secrets.ForeignTokenKeys...)
	}
	if secrets.Tickets != nil {
		p.adoptTicketKeys(secrets.Tickets)
	}
	next := newSettings(cluster, secrets)
	next.revokedNodes = next.findRevokedNodes(p.settings.Load(), secrets.LastNodeID)
	next.recordPreviousAddresses(p.settings.Load(), time.Now())
	next.addressOverrides = findAddressOverrides(next.nodes, p.addressExchange.known.listReports(time.Now()))
	p.storeSettings(next)
	return nil
}

func (p *process) storeSettings(next *settings) {
	p.settings.Store(next)
	p.mesh.SetPeers(next.getPeers())
	if p.handleReload != nil {
		p.handleReload(next.getEffectiveCluster())
	}
}
