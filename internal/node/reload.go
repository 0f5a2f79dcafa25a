package node

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"zuhra.academy/classroom/internal/config"
)

// minSettingsInterval lets a gateway apply a wave of enrolments in batches.
const minSettingsInterval = 100 * time.Millisecond

// configStats shows whether the node runs with the files that the operator last gave it.
type configStats struct {
	Reloads uint64
	// LastReloadFailed is 1 or 0.
	LastReloadFailed, NodeCount int
	// MembershipUnconfirmedSeconds is membership.Roster.UnconfirmedUnixSeconds.
	MembershipUnconfirmedSeconds int64
	// CertificateExpirySeconds is the Unix time at which the first of the node's certificates expires.
	CertificateExpirySeconds int64
}

func (p *process) getConfigStats() configStats {
	current := p.settings.Load()
	stats := configStats{
		Reloads: p.reloadCount.Load(), NodeCount: len(current.nodes), CertificateExpirySeconds: p.secrets.Certificate.Leaf.NotAfter.Unix(),
	}
	stats.MembershipUnconfirmedSeconds = int64(current.roster.UnconfirmedUnixSeconds)
	if p.hasFailedReload.Load() {
		stats.LastReloadFailed = 1
	}
	if current.publicCertificate != nil {
		stats.CertificateExpirySeconds = min(stats.CertificateExpirySeconds, current.publicCertificate.Leaf.NotAfter.Unix())
	}
	return stats
}

// applyReloads reads the cluster file and the secrets again for each value from reloads. Invalid files
// change nothing. In between, it follows the membership.
func (p *process) applyReloads(ctx context.Context, reloads <-chan func() (*config.Cluster, error)) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.members.Changes:
			p.storeSettings(p.settings.Load().fileSettings, false)
			sleepUnlessCanceled(ctx, minSettingsInterval)
		case sealer := <-p.sync.ticketKeys:
			p.adoptGatewayKeys(sealer)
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
	if field := cluster.FindFixedDifference(p.getCluster(), p.self.Role); field != "" {
		return fmt.Errorf("field %s changed, which needs a restart", field)
	}
	secrets, err := cluster.LoadSecrets(self)
	if err != nil {
		return err
	}
	if !secrets.Authority.Equal(p.secrets.Authority) {
		return errors.New("the authority's certificate ca.crt changed, which needs a restart")
	}
	if secrets.Tickets != nil && secrets.Tickets.GetGeneration() < p.secrets.Tickets.GetGeneration() {
		return fmt.Errorf("ticket.key has generation %d, but %d is in use; install the newer file, or rotate the key",
			secrets.Tickets.GetGeneration(), p.secrets.Tickets.GetGeneration())
	}
	// These are the last steps that can fail, so that a reload that is refused for another reason binds nothing.
	if p.bindMediaAddress != nil {
		if err := p.bindMediaAddress(self.GetMediaListenAddress()); err != nil {
			return fmt.Errorf("field media_address of this node changed, and the running node cannot bind it: %w", err)
		}
		if err := p.bindMediaAddress(self.SecondMediaAddress); err != nil {
			return fmt.Errorf("field second_media_address of this node changed, and the running node cannot bind it: %w", err)
		}
	}
	if p.self.Role == config.RoleGateway {
		p.tokens.SetProvider(ctx, cluster.Tokens, p.logger)
		p.tokens.SetKeys(secrets.TokenKeys...)
		p.tokens.SetForeignKeys(secrets.ForeignTokenKeys...)
	}
	if p.proofKey.Store(secrets.GetProofKey()); secrets.Tickets != nil {
		p.adoptTicketKeys(secrets.Tickets)
	}
	p.storeSettings(newFileSettings(cluster, secrets, p.settings.Load().listedNodes), true)
	return nil
}
