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
	var isPinned [link.MaxCoreCount]bool
	for index, node := range previous {
		ranks[index] = slices.IndexFunc(s.candidates, func(c *Candidate) bool { return c.Address.Node == node })
		isPinned[index] = ranks[index] >= 0 && s.candidates[ranks[index]].IsPinned
	}
	for index, node := range cores {
		if ranks[index] < 0 {
			continue
		}
		replaced := s.candidates[ranks[index]]
		if node == 0 {
			replaced.IsPinned = false
			continue
		}
		successorRank := slices.IndexFunc(s.candidates, func(c *Candidate) bool {
			return c.Address.Node == node && c.Tier == replaced.Tier
		})
		if successorRank < 0 {
			successorRank = len(s.candidates)
			s.AddCandidate(Candidate{Address: link.Address{Node: node}, Tier: replaced.Tier, isReplaced: true})
		}
		successor := s.candidates[successorRank]
		s.candidates[ranks[index]], s.candidates[successorRank] = successor, replaced
		successor.IsPinned = isPinned[index]
		successor.isReplaced, replaced.isReplaced = replaced.isReplaced, successor.isReplaced
	}
}

// AddReplacedCores appends those of cores that are no candidates, because a ticket may name only their successors. In TierStage
// it also pins them.
func (s *Selector) AddReplacedCores(cores []link.NodeID, tier Tier) {
	for _, node := range cores {
		index := slices.IndexFunc(s.candidates, func(c *Candidate) bool { return c.Address.Node == node })
		if index < 0 {
			index = len(s.candidates)
			s.AddCandidate(Candidate{Address: link.Address{Node: node}, Tier: tier, isReplaced: true})
		}
		c := s.candidates[index]
		c.IsPinned = c.IsPinned || c.Tier == TierStage
	}
}

// lacksRelays reports whether neither the core p nor any of its peers has a relay. Replaced cores are no peers of the present ones.
func (s *Selector) lacksRelays(now timeline.Instant, p *Parent) bool {
	return !slices.ContainsFunc(s.parents, func(peer *Parent) bool {
		return peer.Tier == p.Tier && peer.isReplaced == p.isReplaced && peer.hasHeartbeatWithin(now, observationPeriod) &&
			!peer.observed.Heartbeat.LacksRelays
	})
}

// unpinReplacedCores stops dialing those that do not answer, while the primary is none of them and reaches the quorum, as the
// successors do. They stay candidates for a search, because the partition can move.
func (s *Selector) unpinReplacedCores(now timeline.Instant) {
	p := s.primary
	if !p.isReplaced && p.hasHeartbeatWithin(now, s.conditions.MaxAge) && p.observed.Heartbeat.HasQuorum &&
		p.defects < isStale && p.defects&lacksAudience == 0 {
		for _, c := range s.candidates {
			c.IsPinned = c.IsPinned && (!c.isReplaced || c.parent != nil && c.parent.observed.IsResponsive)
		}
	}
}
