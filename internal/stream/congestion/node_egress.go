package congestion

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// NodeEgressPeriod is the interval of NodeEgress's decisions. It spans a lazy acknowledgement.
const NodeEgressPeriod = 250 * time.Millisecond

const (
	// A link is marked in a period with minNodeMarkRate of marks, which keyframes alone do not cause.
	minNodeMarkRate = 0.1
	// The links get egressShare of what the full interface has delivered. The rest is for their keyframes, which coincide.
	egressShare = 0.85
	// minNodeBound carries a class's audio and the lowest layers. A link serves a whole region, so the sender's people yield first.
	minNodeBound = 600 * Kbps
	// The budget stays for egressHoldTime, and then doubles in each egressDoublingTime.
	egressHoldTime, egressDoublingTime = 6 * time.Second, 2 * time.Second
	// egressSettleTime is the time in which the queue and the repairs of a congestion end.
	egressSettleTime = time.Second
)

// NodeLink is the state of one link to a child node in a period of NodeEgress.
type NodeLink struct {
	Path *Estimator
	// LacksParity is set if the link's repairs have exceeded their allowance.
	HasVideo, LacksParity bool
}

// NodeEgress bounds the sum of a sender's links to other nodes while its interface is full. Those links are few and carry whole
// classes, so unlike Sharing it acts within a second, and measures the capacity instead of searching for it.
// journal/decisions/full-links-between-nodes.md has the measurements.
type NodeEgress struct {
	periodStart timeline.Instant
	// deliveredRate and isMarked describe the previous period.
	deliveredRate Rate
	isMarked      bool
	// budget was set at limitedAt. It is 0 while the interface is not known to be full.
	budget    Rate
	limitedAt timeline.Instant
	bound     Rate
}

// IsDue reports whether the period has ended.
func (g *NodeEgress) IsDue(now timeline.Instant) bool {
	return now.Sub(g.periodStart) >= NodeEgressPeriod
}

// AddLink gives a new link the current bound.
func (g *NodeEgress) AddLink(now timeline.Instant, path *Estimator) { path.setOwnBound(now, g.bound) }

// FinishPeriod takes the feedback of all links, and sets their bounds.
//
// Marks on most links show that the fault is the sender's, but random loss causes those too. Its repairs stay within their allowance,
// whereas at a full interface they cause more loss, so only a lack of parity starts a limit. While the budget grows again, the
// marks suffice.
func (g *NodeEgress) FinishPeriod(now timeline.Instant, links []NodeLink) {
	var total, withoutVideo Rate
	knownCount, markedCount, videoCount, lacksParity := 0, 0, 0, false
	for _, l := range links {
		markRate, deliveredRate, isKnown := l.Path.takeMarks(now.Sub(g.periodStart))
		if isKnown {
			knownCount++
		}
		if markRate >= minNodeMarkRate {
			markedCount++
		}
		if l.HasVideo {
			videoCount++
		} else {
			withoutVideo += deliveredRate
		}
		total, lacksParity = total+deliveredRate, lacksParity || l.LacksParity
	}
	age := now.Sub(g.limitedAt)
	// The losses of an outage are all reported at its end, so one marked period is no evidence.
	wasMarked := g.isMarked
	g.isMarked = 2*markedCount > knownCount
	if wasMarked && g.isMarked && (lacksParity || g.budget > 0 && age > egressHoldTime) && (g.budget == 0 || age > egressSettleTime) {
		g.budget, g.limitedAt, age = egressShare*max(total, g.deliveredRate), now, 0
	}
	g.periodStart, g.deliveredRate, g.bound = now, total, 0
	if g.budget > 0 {
		budget := g.budget * Rate(math.Exp2(max(age-egressHoldTime, 0).Seconds()/egressDoublingTime.Seconds()))
		g.bound = max((budget-withoutVideo)/Rate(max(videoCount, 1)), minNodeBound)
	}
	if g.bound >= maxCapacity {
		g.budget, g.bound = 0, 0
	}
	for _, l := range links {
		l.Path.setOwnBound(now, g.bound)
	}
}
