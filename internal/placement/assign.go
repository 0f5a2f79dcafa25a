package placement

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// rankedRelay spares a join the lookup of each relay's load.
type rankedRelay struct {
	*Node
	load        *relayLoad
	regionIndex int
}

// ranking orders the relays as a class's viewers fill them.
type ranking struct {
	// all interleaves the lists of regions.
	all     []rankedRelay
	regions [][]rankedRelay
}

// classRankings holds the two rankings of a class. Its first viewers go to hubs, so a small class needs no edge, and only two
// relays carry it. Later viewers go to edges, because an overloaded hub delays its whole region.
type classRankings struct {
	hubsFirst, edgesFirst ranking
}

type relayFilter func(rankedRelay) bool

// AssignRelays returns the relays of a new viewer: active, standby, then further candidates, which
// alternate between the active relay's region and others. The active relay is in region unless all of
// its live relays are full and another is not. If no relay at all has reported, all count as live,
// because the fault is then more likely the caller's.
func (b *Balancer) AssignRelays(now timeline.Instant, id class.ID, region string, session uint64) []link.NodeID {
	ranked, standbyRelayCount := b.selectRanking(id)
	isAny := func(rankedRelay) bool { return true }
	isUsable := func(r rankedRelay) bool { return r.load.isLive(now) && !r.load.IsDraining }
	if !slices.ContainsFunc(ranked.all, isUsable) {
		isUsable = isAny
	}
	hasRoom := func(r rankedRelay) bool { return isUsable(r) && !b.isFull(r) }
	var local []rankedRelay
	if index := slices.Index(b.regions, region); index >= 0 {
		local = ranked.regions[index]
	}
	active := chooseActiveRelay(local, ranked.all, hasRoom, isUsable)
	active.load.assignments[0]++

	relays := append(make([]link.NodeID, 0, maxRelayCount), active.ID)
	// appendRelay adds a new relay from pool, searching from an index that differs between viewers.
	appendRelay := func(pool []link.NodeID) (isAdded bool) {
		start := int(hashPair(session, uint64(len(relays))) % uint64(max(1, len(pool))))
		for offset := range pool {
			if relay := pool[(start+offset)%len(pool)]; !slices.Contains(relays, relay) {
				relays = append(relays, relay)
				return true
			}
		}
		return false
	}
	// A relay that is down now may be the only one left later, so the second pass lists those too.
	for _, isListed := range []relayFilter{isUsable, isAny} {
		if len(relays) == maxRelayCount {
			break
		}
		isIndependent := findIndependenceFilter(ranked.all, active, isListed)
		sides := [2][]link.NodeID{takePool(ranked.regions[active.regionIndex], isListed), takePool(ranked.all, isIndependent)}
		hasMore := len(relays) > 1 || appendRelay(b.takeStandbyPool(ranked.all, isIndependent, standbyRelayCount))
		for hasMore && len(relays) < maxRelayCount {
			hasMore = appendRelay(sides[len(relays)%2]) || appendRelay(takePool(ranked.all, isListed))
		}
	}
	return b.topology.IncludeFixedRelay(relays, active.Region, session)
}

// takePool returns the first standbyPoolSize relays that match, for the first filter that any matches.
func takePool(ranked []rankedRelay, filters ...relayFilter) []link.NodeID {
	pool := make([]link.NodeID, 0, standbyPoolSize)
	for ; len(filters) > 0 && len(pool) == 0; filters = filters[1:] {
		for index := 0; index < len(ranked) && len(pool) < standbyPoolSize; index++ {
			if filters[0](ranked[index]) {
				pool = append(pool, ranked[index].ID)
			}
		}
	}
	return pool
}

// findIndependenceFilter selects the listed relays that are least likely to fail together with active.
func findIndependenceFilter(ranked []rankedRelay, active rankedRelay, isListed relayFilter) (filter relayFilter) {
	for _, filter = range []relayFilter{
		func(r rankedRelay) bool {
			return isListed(r) && r.regionIndex != active.regionIndex && r.Machine != active.Machine
		},
		func(r rankedRelay) bool { return isListed(r) && r.regionIndex != active.regionIndex },
		func(r rankedRelay) bool { return isListed(r) && r.Machine != active.Machine },
		func(r rankedRelay) bool { return isListed(r) && r.ID != active.ID },
	} {
		if slices.ContainsFunc(ranked, filter) {
			break
		}
	}
	return filter
}

// takeStandbyPool passes over the relays that several large classes rank first, whose standbys would
// overload them at the loss of a region.
func (b *Balancer) takeStandbyPool(ranked []rankedRelay, isIndependent relayFilter, maxSize int) []link.NodeID {
	bound := max(packedStandbysPerWorker, maxStandbyImbalance*float64(b.standbyCount)/float64(b.workerCount))
	hasRoom := func(r rankedRelay) bool { return isIndependent(r) && !b.isFull(r) }
	isWithinBound := func(r rankedRelay) bool {
		return float64(r.load.StandbyCount) < bound*float64(max(1, r.WorkerCount)) && hasRoom(r)
	}
	pool := takePool(ranked, isWithinBound, hasRoom, isIndependent)
	return pool[:min(len(pool), maxSize)]
}

// isFull projects the relay's utilization with its recent assignments, and with the audio of the
// standbys that the loss of one other region, or else of one other relay, would activate.
func (b *Balancer) isFull(relay rankedRelay) bool {
	load, domainCount := relay.load, len(b.regions)
	if domainCount == 1 {
		domainCount = len(b.topology.Relays)
	}
	added := float64(load.estimateViewerCount()-load.ViewerCount) + standbyCost*float64(load.StandbyCount)/float64(max(domainCount-1, 1))
	return load.IsOverloaded || load.Utilization*(1+
		added/float64(max(load.ViewerCount, minSampleCount*max(1, relay.WorkerCount)))) >= maxUtilization
}

// selectRanking counts a new viewer of the class id. It returns that viewer's ranking, and the number of relays over which the
// standbys spread by now. Each of those has to receive the class, so there is one for every SmallAudienceSize viewers.
func (b *Balancer) selectRanking(id class.ID) (ranked *ranking, standbyRelayCount int) {
	rankings := b.rankings[id]
	if rankings == nil {
		if len(b.rankings) == maxRankingCount {
			clear(b.rankings)
		}
		rankings = &classRankings{hubsFirst: b.rankRelays(id, true), edgesFirst: b.rankRelays(id, false)}
		b.rankings[id] = rankings
	}
	if len(b.assignedCounts) == maxCountedClassCount {
		clear(b.assignedCounts)
	}
	b.assignedCounts[id]++
	switch count := b.assignedCounts[id]; {
	case count <= b.SmallAudienceSize:
		return &rankings.hubsFirst, 1
	case count > b.SmallAudienceSize*standbyPoolSize:
		return &rankings.edgesFirst, standbyPoolSize
	default:
		return &rankings.edgesFirst, 1 + (count-1)/b.SmallAudienceSize
	}
}

func (b *Balancer) rankRelays(id class.ID, hasHubsFirst bool) ranking {
	ranked := ranking{all: make([]rankedRelay, 0, len(b.topology.Relays)), regions: make([][]rankedRelay, len(b.regions))}
	for index, region := range b.regions {
		hubs, edges := b.topology.splitRegion(id, region)
		relays := slices.Concat(edges, hubs)
		if hasHubsFirst {
			relays = slices.Concat(hubs, edges)
		}
		for _, relay := range relays {
			ranked.regions[index] = append(ranked.regions[index], rankedRelay{relay, b.loads[relay.ID], index})
		}
	}
	for rank := 0; len(ranked.all) < len(b.topology.Relays); rank++ {
		for _, relays := range ranked.regions {
			if rank < len(relays) {
				ranked.all = append(ranked.all, relays[rank])
			}
		}
	}
	return ranked
}

// chooseActiveRelay takes the candidates that pass the first filter that any relay passes, and of those the
// local ones if there are any. It returns the first whose load per worker is within the bound. One
// exists, because not every relay can be above the mean.
func chooseActiveRelay(local, all []rankedRelay, filters ...relayFilter) rankedRelay {
	for _, filter := range filters {
		for _, candidates := range [][]rankedRelay{local, all} {
			var viewerCount, workerCount int
			for _, relay := range candidates {
				if filter(relay) {
					viewerCount += relay.load.estimateViewerCount()
					workerCount += max(1, relay.WorkerCount)
				}
			}
			if workerCount == 0 {
				continue
			}
			bound := max(packedViewersPerWorker, maxImbalance*float64(viewerCount)/float64(workerCount))
			return candidates[slices.IndexFunc(candidates, func(relay rankedRelay) bool {
				return float64(relay.load.estimateViewerCount()) < bound*float64(max(1, relay.WorkerCount)) && filter(relay)
			})]
		}
	}
	panic("placement: the last filter passes no relay")
}
