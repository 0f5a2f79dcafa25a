package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// cachePausePerMember spaces the writes of the cache by its size, which bounds them to about 40 KB/s while a fleet starts.
const cachePausePerMember = 5 * time.Millisecond

// membershipCache lets a node restart while no gateway or no quorum is reachable.
type membershipCache struct {
	// Authority tells the cache of another cluster that has used the same directory.
	Authority   auth.Fingerprint            `cbor:"1,keyasint"`
	Roster      membership.Roster           `cbor:"2,keyasint"`
	ListedRoles map[link.NodeID]config.Role `cbor:"3,keyasint,omitempty"`
	// TicketKeys is set on an enrolled node.
	TicketKeys         *auth.TicketKeys                 `cbor:"4,keyasint,omitzero"`
	ListedCertificates map[auth.Fingerprint]link.NodeID `cbor:"580,keyasint,omitempty"`
}

// loadCache returns an empty cache if the file is missing or damaged. A gateway then supplies its content again.
func (p *process) loadCache() *membershipCache {
	var cache membershipCache
	data, err := os.ReadFile(p.cachePath)
	if err == nil {
		err = floor.DecodeBody(data, &cache)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.logger.Warn("cannot read the cached membership", "path", p.cachePath, "error", err)
	}
	if err != nil || cache.Authority != auth.GetFingerprint(p.secrets.AuthorityCertificate) {
		return &membershipCache{}
	}
	return &cache
}

func (p *process) saveCache() {
	current := p.settings.Load()
	cache := membershipCache{
		Authority: auth.GetFingerprint(p.secrets.AuthorityCertificate), Roster: *p.members.GetRoster(), ListedRoles: current.listedRoles,
		ListedCertificates: current.listedCertificates,
	}
	if p.enrolled != nil {
		cache.TicketKeys = new(p.secrets.Tickets.EncodeKeys(true))
	}
	err := os.MkdirAll(filepath.Dir(p.cachePath), 0o750)
	if err == nil {
		err = config.ReplaceFile(p.cachePath, floor.EncodeBody(&cache), 0o600)
	}
	if err == nil {
		p.cacheFailure.Store(nil)
	} else if p.cacheFailure.Swap(new(err.Error())) == nil {
		p.logger.Warn("cannot cache the membership, so a restart will need a gateway", "path", p.cachePath, "error", err)
	}
}

// saveCacheOnChange runs until ctx is canceled.
func (p *process) saveCacheOnChange(ctx context.Context) error {
	for ctx.Err() == nil || len(p.cacheChanges) > 0 {
		var retry <-chan time.Time
		if p.cacheFailure.Load() != nil {
			retry = time.After(membership.SyncInterval)
		}
		select {
		case <-retry:
			sendSignal(p.cacheChanges)
		case <-p.cacheChanges:
			p.saveCache()
			sleepUnlessCanceled(ctx, time.Duration(len(p.members.GetRoster().Members))*cachePausePerMember)
		case <-ctx.Done():
		}
	}
	return nil
}

func sleepUnlessCanceled(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
