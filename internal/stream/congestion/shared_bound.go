package congestion

import "zuhra.academy/classroom/internal/timeline"

const (
	// A path gets foreignBoundRatio times the bound that another sender has found, so that two senders do not hold each other down.
	foreignBoundRatio = 1.5
	// The other sender's bottleneck may be its own egress. So its bound is ignored once the path has had maxUnmarkedCount periods
	// in a row below minMarkRate, which is longer than a group takes from one congested period to the next.
	maxUnmarkedCount, minMarkRate = 30, 0.1
	// A prefix with over maxSmallGroupSize members, standbys included, has enough evidence of its own.
	maxSmallGroupSize = 12

	// fairCapacity carries the low audio layer and the teacher's lowest video layer. Of a bound beyond it, video uses only
	// surplusShare, so that everybody behind a bottleneck has a picture before anybody has a better one.
	fairCapacity = 300 * Kbps
	surplusShare = 0.25
)

// sharedBounds holds the limits of a path that shares a congested bottleneck with others. Each is 0 while it does not apply.
type sharedBounds struct {
	// own is from this sender's Sharing. prefix equals it if the group of the path's prefix has set it.
	own, prefix Rate
	// foreign is what another sender has set as prefix for the same peer.
	foreign       Rate
	unmarkedCount int
}

// addPeriod records the mark rate of a period with feedback.
func (b *sharedBounds) addPeriod(markRate float64) {
	b.unmarkedCount++
	if markRate >= minMarkRate {
		b.unmarkedCount = 0
	}
}

// getBound returns the lowest limit that applies, or 0.
func (b *sharedBounds) getBound() Rate {
	foreign := foreignBoundRatio * b.foreign
	if foreign == 0 || b.unmarkedCount >= maxUnmarkedCount || b.own != 0 && b.own < foreign {
		return b.own
	}
	return foreign
}

// spreadForeignBound limits the members of a small prefix that have no bound yet by the lowest foreign bound of any member. They report
// that to further senders. It grows at each step, so it ends with its origin. It is at least fairCapacity, because one student's
// report must not take the picture from the others.
func (g *group) spreadForeignBound() {
	if len(g.members) > maxSmallGroupSize {
		return
	}
	bound := Rate(maxCapacity)
	for _, member := range g.members {
		if foreign := member.path.shared.foreign; foreign > 0 {
			bound = min(bound, max(foreignBoundRatio*foreign, fairCapacity))
		}
	}
	for _, member := range g.members {
		if bound < maxCapacity && member.bound == 0 && member.path.shared.unmarkedCount < maxUnmarkedCount {
			member.bound = bound
		}
	}
}

func (e *Estimator) updateSharedBound(now timeline.Instant) {
	if bound := e.shared.getBound(); bound != e.sharedBound {
		e.sharedBound = bound
		e.updateCapacity(now)
	}
}

// setOwnBound limits the capacity to bound, or ends that limit if bound is 0.
func (e *Estimator) setOwnBound(now timeline.Instant, bound Rate) {
	e.shared.own = bound
	e.updateSharedBound(now)
}

// SetForeignBound takes the result of GetPrefixBound at another sender to the same peer. Without it, a new connection would take
// the congestion for its link's own loss, and answer it with more repairs.
func (e *Estimator) SetForeignBound(now timeline.Instant, bound Rate) {
	e.shared.foreign = bound
	e.updateSharedBound(now)
}

// GetPrefixBound returns the limit that the group of the path's prefix has set, or 0.
func (e *Estimator) GetPrefixBound() Rate { return e.shared.prefix }

// IsShared reports whether a shared bottleneck limits the path.
func (e *Estimator) IsShared() bool { return e.sharedBound > 0 }

// IsAtSharedBound reports whether that limit is what sets the capacity, so that a probe could not raise it.
func (e *Estimator) IsAtSharedBound() bool { return e.capacity == e.sharedBound }

// GetVideoCapacity returns the part of GetLinkCapacity by which the layers of video are chosen.
func (e *Estimator) GetVideoCapacity(now timeline.Instant) Rate {
	capacity := e.GetLinkCapacity(now)
	if e.IsAtSharedBound() && capacity > fairCapacity {
		return fairCapacity + (capacity-fairCapacity)*surplusShare
	}
	return capacity
}
