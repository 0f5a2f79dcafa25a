package congestion

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// SharingPeriod is the interval of Sharing's decisions. It spans two lazy acknowledgements, and a few batches of each member.
const SharingPeriod = 500 * time.Millisecond

// The scopes of a member's groups, from the smaller to the larger.
const (
	prefixScope = iota
	egressScope
	scopeCount
)

// Member is one path's part in a Sharing.
type Member struct {
	path   *Estimator
	prefix uint32
	// indexes holds the member's index in the group of each scope.
	indexes [scopeCount]int32
	// weight is the member's constant share of its group's level.
	weight Rate
	// A group limits the member while its affinity, which sums the evidence of that group's congested periods, is positive.
	affinities [scopeCount]float64
	baseline   baseline

	// The other fields describe the period that is being finished. bound is 0 unless a group limits the member.
	markRate, excess     float64
	deliveredRate, bound Rate
	hasMarks, hasExcess  bool
	trend                trend
}

// Sharing finds the bottlenecks that the paths of one sender share, and bounds their sum. The paths to one address prefix form a
// group, which finds a school's line. All paths form another, which finds the sender's own egress. The zero value has no members.
// journal/decisions/congestion-control.md has the measurements.
type Sharing struct {
	egress   group
	prefixes map[uint32]*group
	// periodStart is the start of the current period, and addedCount counts all members that have been added.
	periodStart timeline.Instant
	addedCount  int
	// unlimited is the memory of Advance for the members that no prefix limits.
	unlimited []*Member
}

// AddMember makes member the record of path, whose peer has an address in prefix. Neither may move until RemoveMember.
func (s *Sharing) AddMember(now timeline.Instant, member *Member, path *Estimator, prefix uint32) {
	if s.prefixes == nil {
		s.prefixes = map[uint32]*group{}
	}
	if s.prefixes[prefix] == nil {
		s.prefixes[prefix] = &group{}
	}
	// Multiples of the golden ratio cover the range of weights evenly, for any number of members.
	s.addedCount++
	_, fraction := math.Modf(float64(s.addedCount) * math.Phi)
	*member = Member{path: path, prefix: prefix, weight: Rate(math.Pow(maxSpread, 2*fraction-1))}
	for scope, g := range s.getGroups(member) {
		member.indexes[scope], member.affinities[scope] = int32(len(g.members)), initialAffinity
		g.members = append(g.members, member)
		if g.isMostlyLimited && member.bound == 0 {
			member.affinities[scope], member.bound = -initialAffinity, member.getBound(g.getLevel(now))
			path.setOwnBound(now, member.bound)
		}
	}
}

// RemoveMember forgets member. It does nothing if member has not been added.
func (s *Sharing) RemoveMember(member *Member) {
	if member.path == nil {
		return
	}
	for scope, g := range s.getGroups(member) {
		index, lastIndex := member.indexes[scope], len(g.members)-1
		g.members[index], g.members[lastIndex].indexes[scope] = g.members[lastIndex], index
		g.members = slices.Delete(g.members, lastIndex, lastIndex+1)
	}
	if len(s.prefixes[member.prefix].members) == 0 {
		delete(s.prefixes, member.prefix)
	}
	member.path = nil
}

func (s *Sharing) getGroups(member *Member) [scopeCount]*group {
	return [scopeCount]*group{prefixScope: s.prefixes[member.prefix], egressScope: &s.egress}
}

// Advance finishes the period if it has lasted SharingPeriod, and then sets the bound of every member's path.
func (s *Sharing) Advance(now timeline.Instant) {
	elapsed := now.Sub(s.periodStart)
	if elapsed < SharingPeriod {
		return
	}
	s.periodStart = now
	for _, member := range s.egress.members {
		member.takeSample(elapsed)
	}
	// The groups of the prefixes are disjoint, so their order does not matter.
	for _, g := range s.prefixes {
		if len(g.members) > 1 || g.level > 0 {
			g.finishPeriod(now, g.members, prefixScope)
			g.spreadForeignBound()
		}
	}
	// The congestion of one school is no evidence against the other viewers.
	for _, member := range s.egress.members {
		member.path.shared.prefix = member.bound
		if member.bound == 0 {
			s.unlimited = append(s.unlimited, member)
		}
	}
	s.egress.finishPeriod(now, s.unlimited, egressScope)
	s.unlimited = slices.Delete(s.unlimited, 0, len(s.unlimited))
	for _, member := range s.egress.members {
		if member.hasMarks {
			member.baseline.addPeriod(member.markRate, member.trend)
			member.path.shared.addPeriod(member.markRate)
		}
		member.path.setOwnBound(now, member.bound)
	}
}

func (m *Member) takeSample(elapsed time.Duration) {
	m.markRate, m.deliveredRate, m.hasMarks = m.path.takeMarks(elapsed)
	m.excess = m.baseline.getExcess(m.markRate)
	m.hasExcess = m.hasMarks && m.baseline.periodCount >= minBaselineCount && !m.path.fillsOwnLink(m.deliveredRate)
	m.bound, m.trend = 0, trendSteady
}
