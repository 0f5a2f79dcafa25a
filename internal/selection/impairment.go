package selection

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// lossyParentSpread is the time over which the children of a parent that loses packets leave it. It outlasts a short burst of loss,
	// and gives the other parents time to report an overload.
	lossyParentSpread = 3 * time.Second
	// A path that has delayed video looks healthy as soon as it carries none. It is therefore avoided for minAvoidance, which
	// doubles with each repetition up to maxAvoidance.
	minAvoidance = 15 * time.Second
	maxAvoidance = 2 * time.Minute
	// repairTimePerHop is the time in which a relay finds another path for its video. Its children wait for that before they search.
	repairTimePerHop = 1500 * time.Millisecond
)

// videoHistory remembers that a candidate has delayed video. It outlasts the candidate's connection.
type videoHistory struct {
	// delayedAt is the last report of a delay, or 0. The candidate is avoided for avoidance from then on.
	delayedAt timeline.Instant
	avoidance time.Duration
}

func (h *videoHistory) isAvoided(now timeline.Instant) bool {
	return h.delayedAt != 0 && now.Sub(h.delayedAt) < h.avoidance
}

func (h *videoHistory) recordDelay(now timeline.Instant) {
	switch {
	case h.delayedAt == 0 || now.Sub(h.delayedAt) > h.avoidance+maxAvoidance:
		h.avoidance = minAvoidance
	case !h.isAvoided(now):
		h.avoidance = min(2*h.avoidance, maxAvoidance)
	}
	h.delayedAt = now
}

// findImpairments returns the defects of a parent that is alive, but delivers less than another might.
func (s *Selector) findImpairments(now timeline.Instant, p *Parent) defects {
	o, isFresh := &p.observed, p.hasHeartbeatWithin(now, observationPeriod)
	if isFresh && o.Heartbeat.DelaysVideo {
		p.video.recordDelay(now)
	}
	isLosing := isFresh && o.Heartbeat.LosesPackets
	if p == s.primary {
		// The parent's loss may be on its links to other nodes alone, and then it does this child no harm.
		updateStart(&s.losingSince, now, isLosing && o.IsLossy)
		isLosing = s.losingSince != 0 && now.Sub(s.losingSince) >= time.Duration(s.config.Seed*0x9e3779b97f4a7c15>>32)%lossyParentSpread
	} else if s.losingSince != 0 {
		isLosing = isLosing || o.State.IsOverloaded
	}
	return includeIf(isLosing, losesPackets) | includeIf(s.config.FollowsVideo && p.video.isAvoided(now), delaysVideo)
}

// planVideoParent returns a further candidate to dial while every connected parent delays the video, or nil.
func (s *Selector) planVideoParent(now timeline.Instant) *Candidate {
	updateStart(&s.delayedSince, now, s.primary.defects&delaysVideo != 0 && now.Sub(s.primary.video.delayedAt) < repairTimePerHop)
	if s.delayedSince == 0 || now.Sub(s.delayedSince) < time.Duration(s.primary.observed.Heartbeat.HopCount)*repairTimePerHop ||
		s.challenger != nil && s.challenger.defects < s.primary.defects {
		return nil
	}
	s.incompleteAt = now
	if s.findBestDial(now) != nil {
		return nil
	}
	return s.findUndialed(func(c *Candidate) bool { return !c.video.isAvoided(now) })
}
