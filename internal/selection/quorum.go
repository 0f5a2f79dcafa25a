package selection

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// firstComparisonPeriod lets a joiner connect to its standby, and move there.
const firstComparisonPeriod = 1500 * time.Millisecond

// A primary that is cut off together with the teacher delivers as usual. Only a parent on the other side, which reaches the
// quorum, can show that another session has replaced that teacher.

// quorumSearch keeps or finds such a parent.
type quorumSearch struct {
	// quorumParent is nil while the primary's core hears every other. It stays connected even if it is stale.
	quorumParent *Parent
	// probe is the last candidate that was dialed to find one, and probeAt when the next is. Both are zero without a search.
	probe   *Candidate
	probeAt timeline.Instant
	// earlyProbeCount counts the probes of this search that have not waited for probeAt.
	earlyProbeCount int
}

// IsMonitoring reports whether parent may at any moment show events that the primary lacks, and so needs frequent pings.
func (s *Selector) IsMonitoring(parent *Parent) bool {
	return parent == s.quorumParent && s.primary.observed.Heartbeat.MayLackEvents()
}

// IsFirstPrimaryInDoubt reports whether a joiner's primary may be behind a partition of any age, and has yet to be compared with another.
func (s *Selector) IsFirstPrimaryInDoubt(now timeline.Instant) bool {
	return s.primary != nil && now.Sub(s.startedAt) < firstComparisonPeriod && s.primary.observed.Heartbeat.MayLackEvents()
}

// planProbe returns the candidate to dial now for a missing quorumParent, or nil. Probes are rare, because every viewer
// makes them while a core is down and floor control has no quorum at all.
func (s *Selector) planProbe(now timeline.Instant) *Candidate {
	heartbeat := s.primary.observed.Heartbeat
	s.quorumParent = nil
	if heartbeat.MissesCore && !s.conditions.IsFinished && !s.conditions.NeedsNoStandby {
		s.quorumParent = s.findBest(func(p *Parent) bool {
			return p != s.primary && p.defects&(isDown|isInOtherTier) == 0 && p.observed.Heartbeat.HasQuorum
		})
	}
	if uint32(heartbeat.Epoch) < s.conditions.AttestedEpoch && s.earlyProbeCount < len(s.candidates) && !s.isProbePending(now) {
		s.probeAt = now
		s.earlyProbeCount++
	}
	switch {
	case s.quorumParent != nil || !heartbeat.MayLackEvents():
		s.probe, s.probeAt, s.earlyProbeCount = nil, 0, 0
	case s.probeAt == 0:
		s.probeAt = now.Add(s.drawDelay(observationPeriod) - observationPeriod)
	case now >= s.probeAt || s.probe == nil && s.primary.defects&hasOldEpoch != 0:
		if s.probe != nil {
			s.probe.rejectedAt = now
		}
		s.probe, s.probeAt = s.findFirstCandidate(), now.Add(s.drawDelay(observationPeriod))
		return s.probe
	}
	return nil
}

func (s *Selector) isProbePending(now timeline.Instant) bool {
	return s.probe != nil && s.probe.parent != nil && s.isNeededForQuorum(now, s.probe.parent)
}

// isNeededForQuorum reports whether p is the quorumParent, or a probe that has yet to show whether it can be.
func (s *Selector) isNeededForQuorum(now timeline.Instant, p *Parent) bool {
	return p == s.quorumParent || p.Candidate == s.probe && p.observed.HeartbeatAt == 0 && now.Sub(p.dialedAt) < observationPeriod
}
