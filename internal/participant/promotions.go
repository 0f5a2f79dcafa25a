package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

// This file keeps a promotion from being sent while floor control has no quorum. Once a node has the request, only that node can refuse
// it. If it stalled or died, the client could not know the outcome, and the promotion could take effect when the quorum returns.

// promotionDelay is how long a withheld promotion waits for the end of an election before the client refuses it. The node that gets it
// then can still answer within 500 ms of the request.
const promotionDelay = 150 * time.Millisecond

// withdrawalDelay is the age from which an unanswered invitation is withdrawn while there is no quorum. It outlasts a leader's
// replacement (T11). An acceptance is not withdrawn, because the participant would submit it again.
const withdrawalDelay = 3 * time.Second

// updatePromotions reports whether new promotions must be withheld. It sets the time for which they wait, and withdraws old ones.
func (p *Participant) updatePromotions(now timeline.Instant) (withholdsPromotions bool) {
	withholdsPromotions, p.outbox.PromotionDelay = p.routes.refusesPromotions(), 0
	if withholdsPromotions {
		p.outbox.PromotionDelay = promotionDelay
		p.outbox.WithdrawInvitations(now.Add(-withdrawalDelay))
	}
	return withholdsPromotions
}

// refusesPromotions reports what the newest heartbeat of the core that takes requests says, however old it is. If a relay takes them,
// all cores that have sent a heartbeat must agree, because the relay can reach a quorum that one of them does not.
func (r *routes) refusesPromotions() bool {
	if r.isCore(r.requestSource) && r.requestSource.GetHeartbeat().Time != 0 {
		return r.requestSource.GetHeartbeat().RefusesPromotions
	}
	isRefusing := func(core *stream.Source) bool { return core.GetHeartbeat().RefusesPromotions }
	isAccepting := func(core *stream.Source) bool { return core.GetHeartbeat().Time != 0 && !isRefusing(core) }
	return slices.ContainsFunc(r.coreSources, isRefusing) && !slices.ContainsFunc(r.coreSources, isAccepting)
}
