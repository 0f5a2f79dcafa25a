package selection

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ReplaceCores gives each element of cores the rank of the candidate with the same index in previous. It closes no connection: a
// replaced core stays as the last candidate, because behind a partition its successor may be unreachable.
func (s *Selector) ReplaceCores(previous, cores link.Cores) {
	var ranks [link.MaxCoreCount]int
	for index, node := range previous {
		ranks[index] = slices.IndexFunc(s.candidates, func(c *Candidate) bool { return c.Address.Node == node })
	}
	for index, node := range cores {
		if ranks[index] < 0 {
			continue
		}
		replaced := s.candidates[ranks[index]]
		successorRank := slices.IndexFunc(s.candidates, func(c *Candidate) bool {
			return c.Address.Node == node && c.Tier == replaced.Tier
		})
		if successorRank < 0 {
			successorRank = len(s.candidates)
			s.AddCandidate(Candidate{Address: link.Address{Node: node}, Tier: replaced.Tier, isReplaced: true})
		}
		successor := s.candidates[successorRank]
		s.candidates[ranks[index]], s.candidates[successorRank] = successor, replaced
		successor.IsPinned, replaced.IsPinned = replaced.IsPinned, successor.IsPinned
		successor.isReplaced, replaced.isReplaced = replaced.isReplaced, successor.isReplaced
		s.hasReplacedCores = true
	}
}

// removeReplacedCores waits for a primary that is no replaced core and reaches the quorum, as the successors do.
func (s *Selector) removeReplacedCores(now timeline.Instant) {
	p := s.primary
	if s.hasReplacedCores && !p.isReplaced && p.hasHeartbeatWithin(now, s.conditions.MaxAge) && p.observed.Heartbeat.HasQuorum &&
		p.defects < isStale {
		s.hasReplacedCores = false
		s.RemoveCandidates(func(c *Candidate) bool { return c.isReplaced })
	}
}
