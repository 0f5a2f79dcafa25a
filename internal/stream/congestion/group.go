package congestion

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// The evidence of congestion is the cumulative sum of the periods' z-scores above evidenceDrift. Each member's excess counts
	// only above minMeanExcess, because a keyframe raises the loss of thousands of unrelated links a little.
	evidenceDrift, minMeanExcess = 2.0, 0.15
	// A new bottleneck needs newEvidence, which independent links reach about once in ten hours. One that is still limited, or that
	// another sender has found, needs only knownEvidence.
	newEvidence, knownEvidence = 2.5, 0.3

	// After congestion, the level is decreaseFactor of its last value, which counts as at most maxLevelShare of the mean delivered
	// rate. Members use less than their bounds, because the layers of video are far apart.
	decreaseFactor, maxLevelShare = 0.8, 1.5
	// The level then doubles in growthTime. Its exponent grows with the cube of the time, so it stays near the last value for
	// several seconds, and no longer bounds anything after twice that time.
	growthTime = 10 * time.Second
	// Decreases that follow each other within resumeTime mostly overshoot, because queues and other senders take time to yield. Once
	// they have ended for that long, the level doubles in each further resumeTime, up to that of the second decrease.
	resumeTime = 1200 * time.Millisecond
	// The members' bounds range from the level divided by maxSpread to the level times maxSpread. They would otherwise all
	// change their layer at once, and the load would jump by a factor of two or three.
	maxSpread = 1.25
	// minSharedRate is the least bound of a clean link. It carries the audio and the events, and no video.
	minSharedRate = 160 * Kbps
	minLevel      = minSharedRate / maxSpread

	// A member's affinity stays within maxAffinity of 0. It starts at initialAffinity, or as far above 0 if most of the group is limited.
	maxAffinity, initialAffinity = 4.0, -0.5
)

// group controls the sum of the paths that may share a bottleneck. It compares each member's marks with that member's own baseline,
// so independent loss cancels out. If the members are worse together, it lowers a common level, which bounds the capacity of the
// members that have shared that congestion. Each member's session then sheds video and copies as it does on a narrow link.
type group struct {
	members  []*Member
	evidence float64
	// level was set at decreasedAt. It is 0 while no bottleneck is known.
	level       Rate
	decreasedAt timeline.Instant
	// resumeLevel is where the level returns after a series of decreases.
	resumeLevel Rate
	// isMostlyLimited is set if the level bounds most of the members, and so most likely applies to the others too.
	isMostlyLimited bool
}

// groupSums totals the samples of some members in one period.
type groupSums struct {
	count, excess float64
	deliveredRate Rate
}

func (s *groupSums) addMember(member *Member) {
	if member.hasExcess {
		s.count++
		s.excess += member.excess
		s.deliveredRate += member.deliveredRate
	}
}

// getScore returns the z-score of the members' total excess.
func (s *groupSums) getScore() float64 {
	return (s.excess - minMeanExcess*s.count) / math.Sqrt(max(s.count, 1))
}

func (g *group) getLevel(now timeline.Instant) Rate {
	elapsed := float64(now.Sub(g.decreasedAt))
	resumed := min(g.level*Rate(math.Exp2(max(elapsed/float64(resumeTime)-1, 0))), max(g.resumeLevel, g.level))
	return resumed * Rate(math.Exp2(math.Pow(elapsed/float64(growthTime), 3)))
}

// finishPeriod takes the samples of members, which are those of g that no smaller group limits. scope indexes Member.affinities.
func (g *group) finishPeriod(now timeline.Instant, members []*Member, scope int) {
	var all, limited groupSums
	isKnown := g.level > 0
	for _, member := range members {
		all.addMember(member)
		isKnown = isKnown || scope == prefixScope && member.path.shared.foreign > 0
		if member.affinities[scope] > 0 {
			limited.addMember(member)
		}
	}
	g.evidence = max(g.evidence+max(all.getScore(), limited.getScore())-evidenceDrift, 0)
	switch {
	case g.evidence > newEvidence || g.evidence > knownEvidence && isKnown:
		g.evidence = 0
		g.updateAffinities(members, scope, &all, &limited)
		g.decreaseLevel(now, members, scope)
	case g.evidence > 0 && scope == prefixScope:
		// A group of two or three needs several periods, in which its baselines would absorb the congestion.
		for _, member := range members {
			member.trend = trendCongested
		}
	case limited.excess < -math.Sqrt(limited.count):
		for _, member := range members {
			if member.affinities[scope] > 0 {
				member.trend = trendRelieved
			}
		}
	}
	if g.level > 0 {
		g.applyLevel(now, members, scope)
	}
}

// updateAffinities follows a congested period. A member's affinity rises if it had at least half of the excess of the limited members.
// If most members share the bottleneck, all are taken to share it. A full queue spares the packets at the start of each burst, and a
// member that has joined the full link has a baseline that includes the congestion. Either would take all that the others give up.
func (g *group) updateAffinities(members []*Member, scope int, all, limited *groupSums) {
	expectedExcess, isMajority := maxExcess, g.isMostlyLimited || all.excess > all.count*maxExcess/2
	if limited.count > 0 {
		expectedExcess = max(limited.excess/limited.count, minMeanExcess)
	}
	for _, member := range members {
		if affinity := &member.affinities[scope]; isMajority {
			*affinity = maxAffinity
		} else if member.hasExcess {
			*affinity = min(max(*affinity+member.excess-expectedExcess/2, -maxAffinity), maxAffinity)
		}
	}
}

func (g *group) decreaseLevel(now timeline.Instant, members []*Member, scope int) {
	groupTrend := trendCongested
	if g.level > 0 && g.level <= minLevel {
		groupTrend = trendUnavoidable
	}
	var affected groupSums
	for _, member := range members {
		member.trend = max(member.trend, groupTrend)
		if member.affinities[scope] > 0 {
			member.path.period.countedFrom = now
			affected.addMember(member)
		}
	}
	level := Rate(maxCapacity)
	if affected.count > 0 {
		level = maxLevelShare * affected.deliveredRate / Rate(affected.count)
	}
	if g.level > 0 {
		level = min(level, g.getLevel(now))
	}
	level = max(decreaseFactor*level, minLevel)
	if g.level == 0 || now.Sub(g.decreasedAt) > resumeTime {
		g.resumeLevel = decreaseFactor * level
	}
	g.level, g.decreasedAt = level, now
}

// applyLevel gives the members with a positive affinity their bounds for the next period, or ends the limit.
func (g *group) applyLevel(now timeline.Instant, members []*Member, scope int) {
	level, limitedCount := g.getLevel(now), 0
	if level > maxCapacity {
		g.level, g.isMostlyLimited = 0, false
		for _, member := range g.members {
			member.affinities[scope] = initialAffinity
		}
		return
	}
	for _, member := range members {
		if member.affinities[scope] > 0 {
			member.bound = member.getBound(level)
			limitedCount++
		}
	}
	g.isMostlyLimited = 2*limitedCount > len(members)
}

// getBound returns the member's bound at level. A lossy link needs more for the copies of its audio, which precede others' video.
func (m *Member) getBound(level Rate) Rate {
	deliveredShare := Rate(1 - m.baseline.mean)
	return max(level*m.weight, minSharedRate/(deliveredShare*deliveredShare))
}
