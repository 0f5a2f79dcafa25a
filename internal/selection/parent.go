package selection

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Tier separates the candidates that serve different delays.
type Tier uint8

// Tiers. Every candidate of a relay is in TierTree.
const (
	TierTree Tier = iota
	TierStage
)

// Candidate is a node that can be a parent.
type Candidate struct {
	Address link.Address
	Tier    Tier
	Domain  link.Domain
	// Cost orders the candidates that work equally well. Nothing moves between two of equal cost.
	Cost uint8
	// IsPinned keeps the node connected whether or not it is needed.
	IsPinned bool
	// IsPassive marks a node that is dialed in a search for its notices, and never carries media.
	IsPassive bool

	// parent is nil while the node is not dialed. rejectedAt is when it last failed or ended a move, or 0.
	parent     *Parent
	rejectedAt timeline.Instant
	// isReplaced marks a former core of the class.
	isReplaced bool
	video      videoHistory
}

func (c *Candidate) isInDomainOf(other *Candidate) bool {
	return c.Domain != 0 && c.Domain == other.Domain
}

// Connection is the link to one parent. It redials by itself until it is closed.
type Connection interface {
	Observe(now timeline.Instant) Observation
	Close()
}

// Observation is everything that the selection knows about a parent.
type Observation struct {
	// IsAnswered is set for a dial to which the node replies, and IsOpen once the handshake is complete.
	IsAnswered, IsOpen bool
	// IsResponsive is set while the node answers, whether or not it has a path to a core.
	IsResponsive bool
	// IsReleased is set if closing the connection cannot leave the node sending.
	IsReleased bool
	// IsLossy is set while the connection loses packets.
	IsLossy bool
	State   wire.ParentState
	// QueueDelay is the sum of the newest queueing delays to and from a person's parent.
	RoundTripTime, QueueDelay time.Duration
	// ActiveSince is when the subscription was activated, or 0 while it is idle.
	ActiveSince timeline.Instant
	// Heartbeat is the newest of the connection, and is never nil. It first arrived at HeartbeatAt and last at
	// RepeatedAt, which are 0 without one.
	Heartbeat               *wire.Heartbeat
	HeartbeatAt, RepeatedAt timeline.Instant
}

// Parent is a candidate that is dialed.
type Parent struct {
	*Candidate
	Connection Connection

	observed Observation
	defects  defects
	// dialedAt is the start of the connection. answeredAt and openedAt are 0 until the node has got that far.
	dialedAt, answeredAt, openedAt timeline.Instant
	// The node has answered dials without a handshake from queuedSince to queuedAt. queuedSince is 0 if that has ended.
	queuedSince, queuedAt timeline.Instant
	wasPrimary            bool
	// hasQueuedSibling is set once a later dial has been closed, because it was queued too.
	hasQueuedSibling bool
	// failedAt is when the parent last missed its heartbeats. It counts as down until a later heartbeat.
	failedAt timeline.Instant
	// staleSince is 0 unless defects includes isStale.
	staleSince timeline.Instant
	// slowSince is 0 unless the heartbeats lag or are stale, but by no more than maxSlowPathDelay.
	slowSince timeline.Instant
}

// updateObservation returns the silence after which a parent that counted as down has just been heard again, or 0.
func (p *Parent) updateObservation(now timeline.Instant) (survivedSilence time.Duration) {
	heardAt := p.observed.HeartbeatAt
	p.observed = p.Connection.Observe(now)
	if heardAt != 0 && heardAt <= p.failedAt && p.failedAt < p.observed.HeartbeatAt {
		survivedSilence = p.observed.HeartbeatAt.Sub(heardAt)
	}
	if p.answeredAt == 0 && p.observed.IsAnswered {
		p.answeredAt = now
	}
	if p.observed.IsAnswered {
		p.queuedAt = now
	}
	// The pause before a redial does not end a refusal.
	updateStart(&p.queuedSince, now, !p.observed.IsOpen && p.queuedAt != 0 && now.Sub(p.queuedAt) < observationPeriod)
	switch {
	case !p.observed.IsOpen:
		p.openedAt, p.failedAt = 0, 0
	case p.openedAt == 0:
		p.openedAt = now
	}
	return survivedSilence
}

// getSilence returns for how long an active parent has owed a heartbeat, or 0 for an idle one.
func (p *Parent) getSilence(now timeline.Instant) time.Duration {
	switch o := &p.observed; {
	case o.ActiveSince == 0:
		return 0
	case o.HeartbeatAt > o.ActiveSince:
		return now.Sub(o.HeartbeatAt)
	default:
		return now.Sub(o.ActiveSince) - max(o.RoundTripTime, p.getHandshakeDuration())
	}
}

// getHandshakeDuration stands for the round trip of a new connection, whose handshake can have filled a narrow link's queue.
func (p *Parent) getHandshakeDuration() time.Duration {
	if p.observed.HeartbeatAt != 0 || p.answeredAt == 0 || p.observed.ActiveSince.Sub(p.openedAt) > wire.HeartbeatInterval {
		return 0
	}
	return min(p.openedAt.Sub(p.answeredAt), maxLag)
}

// hasHeartbeatWithin reports whether the parent's newest heartbeat arrived at most maxAge ago.
func (p *Parent) hasHeartbeatWithin(now timeline.Instant, maxAge time.Duration) bool {
	return p.observed.HeartbeatAt != 0 && now.Sub(p.observed.HeartbeatAt) <= maxAge
}

func (p *Parent) isDelivering() bool {
	return p.observed.ActiveSince != 0 && p.observed.HeartbeatAt > p.observed.ActiveSince
}

// isUsable reports whether the parent could replace a primary that fails.
func (s *Selector) isUsable(p *Parent) bool {
	return p.defects&unusableDefects&^includeIf(s.conditions.DelegatesSearch, isStale) == 0
}
