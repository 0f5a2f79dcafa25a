package participant

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// revocationTimeout covers a failover on a lossy link, and outlasts the dismissed connection.
const revocationTimeout = 5 * time.Second

// confirmRevocation ends a session that no node serves after wire.DismissalRevoked. That notice alone does not,
// because a node that has missed a step of a key rotation sends it too.
func (p *Participant) confirmRevocation(now timeline.Instant) {
	if p.evidence.heartbeatAt.Sub(p.revokedAt) > revocationTimeout {
		p.revokedAt = 0
	}
	if p.dismissal == 0 && p.revokedAt != 0 && now.Sub(max(p.revokedAt, p.evidence.heartbeatAt)) > revocationTimeout {
		p.dismissal = wire.DismissalRevoked
	}
}

// handleNotice ends the session at the next Advance, or passes a renewal to the driver.
func (p *Participant) handleNotice(now timeline.Instant, notice *wire.Notice) {
	if notice.Dismissal == wire.DismissalPending {
		p.evidence.exclusionAt = cmp.Or(p.evidence.exclusionAt, now)
		return
	}
	if notice.Dismissal == wire.DismissalRevoked {
		p.revokedAt, p.ticketChecker.hasRevocationNotice = now, true
		return
	}
	if notice.Dismissal != 0 {
		p.dismissal = notice.Dismissal
	} else if p.dismissal != 0 {
		// A renewal would replace the dismissal's ticket.
		return
	}
	if notice.Generation > p.routes.generation {
		p.routes.changeCores(notice)
	}
	p.routes.updateCoreAddresses(now, notice.Cores)
	if p.routes.revokeCores(notice.RevokedNodes) {
		p.ticketChecker.hasRevocationNotice = true
	}
	if p.config.HandleRenewal == nil {
		return
	}
	p.config.HandleRenewal(notice)
	if notice.IsMove {
		p.routes.changeHome(now, &notice.Relays[0])
	} else if len(notice.Relays) > 0 {
		p.routes.renewRelays(notice.Relays, p.needsTicketCheck(now))
	}
}
