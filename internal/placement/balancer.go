package placement

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// ReportInterval is how often a relay reports its load.
	ReportInterval = 250 * time.Millisecond
	// IdleReportInterval applies to a relay without connections.
	IdleReportInterval = 3 * ReportInterval
	// reportTimeout is the silence after which a relay gets no new viewers.
	reportTimeout = 6 * ReportInterval
	// assignmentReportCount is the number of reports for which an assignment counts as load, because
	// the viewer may not have connected yet.
	assignmentReportCount = 2

	// packedViewersPerWorker is the load up to which a class stays on one relay however idle the others
	// are, and maxImbalance bounds a relay's load relative to its region's mean above that.
	packedViewersPerWorker = 100
	maxImbalance           = 1.05

	// maxUtilization is the projected utilization from which a relay is full.
	maxUtilization = 0.85
	// standbyCost is the cost of a displaced viewer's audio, relative to a viewer with video.
	standbyCost = 0.5
	// minSampleCount keeps a relay's fixed costs out of its estimated cost per viewer.
	minSampleCount = 500

	// standbyPoolSize bounds the relays that carry a class only for standbys. The viewers of a failed
	// relay move to this many relays.
	standbyPoolSize = 16
	// maxRelayCount is the length of a viewer's list: active, standby and further candidates.
	maxRelayCount = 9
	// maxRankingCount bounds the cache of rankings, which is not told when a class ends.
	maxRankingCount = 1024
)

type relayLoad struct {
	Load
	// reportedAt is the time of any report, and heardAt of one from the relay itself.
	reportedAt, heardAt timeline.Instant
	// isSummarized is set once a summary has held the relay's last report.
	isSummarized bool
	// assignments counts new viewers per report interval, the current interval first.
	assignments [assignmentReportCount]int
}

// Balancer assigns viewers to relays by their reported load. It is not safe for concurrent use.
type Balancer struct {
	topology *Topology
	regions  []string
	loads    map[link.NodeID]*relayLoad
	// rankings caches rankRelays, which depends only on the topology.
	rankings map[class.ID][]*Node
}

// NewBalancer returns a Balancer that has no reports. topology has at least one relay.
func NewBalancer(topology *Topology) *Balancer {
	b := &Balancer{topology: topology, loads: make(map[link.NodeID]*relayLoad), rankings: make(map[class.ID][]*Node)}
	for _, relay := range topology.Relays {
		b.loads[relay.ID] = &relayLoad{}
	}
	b.regions = topology.GetRegions()
	return b
}

// WithTopology returns a Balancer for topology that has b's reports of the relays in both.
func (b *Balancer) WithTopology(topology *Topology) *Balancer {
	next := NewBalancer(topology)
	for _, relay := range topology.Relays {
		if load := b.loads[relay.ID]; load != nil {
			next.loads[relay.ID] = load
		}
	}
	return next
}

// HandleReport records the load that relay has reported. It ignores other nodes.
func (b *Balancer) HandleReport(now timeline.Instant, relay link.NodeID, reported Load) {
	if load := b.loads[relay]; load != nil {
		load.heardAt, load.isSummarized = now, false
		load.update(now, reported)
	}
}

// HandleSummary records another gateway's TakeSummary, for the relays that do not report to this one.
func (b *Balancer) HandleSummary(now timeline.Instant, summary []Report) {
	for _, report := range summary {
		if load := b.loads[report.Relay]; load != nil && !load.isHeard(now) && (load.reportedAt == 0 || now.Sub(load.reportedAt) > ReportInterval/2) {
			load.update(now, report.Load)
		}
	}
}

// TakeSummary returns the reports that have come straight from their relays since the last call.
func (b *Balancer) TakeSummary(now timeline.Instant) (summary []Report) {
	for _, relay := range b.topology.Relays {
		if load := b.loads[relay.ID]; load.isHeard(now) && !load.isSummarized {
			load.isSummarized = true
			summary = append(summary, Report{relay.ID, load.Load})
		}
	}
	return summary
}

// GetLayout returns the topology, and the relays whose recent reports came straight from them.
func (b *Balancer) GetLayout(now timeline.Instant) (*Topology, []Node) {
	return b.topology, slices.DeleteFunc(slices.Clone(b.topology.Relays), func(relay Node) bool { return !b.loads[relay.ID].isHeard(now) })
}

func (l *relayLoad) isHeard(now timeline.Instant) bool {
	return l.heardAt != 0 && now.Sub(l.heardAt) < 2*ReportInterval
}

func (l *relayLoad) update(now timeline.Instant, reported Load) {
	l.reportedAt, l.Load = now, reported
	copy(l.assignments[1:], l.assignments[:])
	l.assignments[0] = 0
}

// GetLiveRelayCount returns the number of relays with a recent report.
func (b *Balancer) GetLiveRelayCount(now timeline.Instant) int {
	return len(filterNodes(getPointers(b.topology.Relays), func(n *Node) bool { return b.isLive(now, n) }))
}

func (b *Balancer) isLive(now timeline.Instant, relay *Node) bool {
	reportedAt := b.loads[relay.ID].reportedAt
	return reportedAt != 0 && now.Sub(reportedAt) < reportTimeout
}

// isFull projects the relay's utilization with its recent assignments, and with the audio of the
// standbys that the loss of one other region, or else of one other relay, would activate.
func (b *Balancer) isFull(relay *Node) bool {
	load, domainCount := b.loads[relay.ID], len(b.regions)
	if domainCount == 1 {
		domainCount = len(b.topology.Relays)
	}
	added := float64(b.estimateViewerCount(relay)-load.ViewerCount) + standbyCost*float64(load.StandbyCount)/float64(max(domainCount-1, 1))
	return load.IsOverloaded || load.Utilization*(1+added/float64(max(load.ViewerCount, minSampleCount*max(1, relay.WorkerCount)))) >= maxUtilization
}

// AssignRelays returns the relays of a new viewer: active, standby, then further candidates, which
// alternate between the active relay's region and others. The active relay is in region unless all of
// its live relays are full and another is not. If no relay at all has reported, all count as live,
// because the fault is then more likely the caller's.
func (b *Balancer) AssignRelays(now timeline.Instant, id class.ID, region string, session uint64) []link.NodeID {
	ranked := preferNodes(b.rankRelays(id), func(n *Node) bool { return b.isLive(now, n) && !b.loads[n.ID].IsDraining })
	hasRoom := func(n *Node) bool { return !b.isFull(n) }
	active := b.chooseActiveRelay(preferNodes(preferNodes(ranked, hasRoom), func(n *Node) bool { return n.Region == region }))
	b.loads[active.ID].assignments[0]++

	relays := []link.NodeID{active.ID}
	// appendRelay adds a new relay from the start of pool, searching from an index that differs between viewers.
	appendRelay := func(pool []*Node) (isAdded bool) {
		pool = pool[:min(len(pool), standbyPoolSize)]
		start := int(hashPair(session, uint64(len(relays))) % uint64(max(1, len(pool))))
		for offset := range pool {
			if relay := pool[(start+offset)%len(pool)].ID; !slices.Contains(relays, relay) {
				relays = append(relays, relay)
				return true
			}
		}
		return false
	}
	// A relay that is down now may be the only one left later, so the second pass lists those too.
	for _, pool := range [][]*Node{ranked, b.rankRelays(id)} {
		if len(relays) == maxRelayCount {
			break
		}
		sides := [2][]*Node{filterNodes(pool, func(n *Node) bool { return n.Region == active.Region }), getIndependentNodes(pool, active)}
		hasMore := len(relays) > 1 || appendRelay(preferNodes(sides[1], hasRoom))
		for hasMore && len(relays) < maxRelayCount {
			hasMore = appendRelay(sides[len(relays)%2]) || appendRelay(pool)
		}
	}
	return relays
}

// rankRelays orders each region's relays as a class's viewers fill them, and interleaves the regions.
// Hubs come last, because an overloaded hub delays its whole region.
func (b *Balancer) rankRelays(id class.ID) []*Node {
	if ranked, isCached := b.rankings[id]; isCached {
		return ranked
	}
	regions := make([][]*Node, len(b.regions))
	for index, region := range b.regions {
		hubs, edges := b.topology.splitRegion(id, region)
		regions[index] = slices.Concat(edges, hubs)
	}
	ranked := make([]*Node, 0, len(b.topology.Relays))
	for rank := 0; len(ranked) < cap(ranked); rank++ {
		for _, relays := range regions {
			if rank < len(relays) {
				ranked = append(ranked, relays[rank])
			}
		}
	}
	if len(b.rankings) == maxRankingCount {
		clear(b.rankings)
	}
	b.rankings[id] = ranked
	return ranked
}

// chooseActiveRelay returns the first relay whose load per worker is within the bound. One exists,
// because not every relay can be above the mean.
func (b *Balancer) chooseActiveRelay(ranked []*Node) *Node {
	var viewerCount, workerCount int
	for _, relay := range ranked {
		viewerCount += b.estimateViewerCount(relay)
		workerCount += max(1, relay.WorkerCount)
	}
	bound := max(packedViewersPerWorker, maxImbalance*float64(viewerCount)/float64(workerCount))
	return ranked[slices.IndexFunc(ranked, func(relay *Node) bool {
		return float64(b.estimateViewerCount(relay)) < bound*float64(max(1, relay.WorkerCount))
	})]
}

func (b *Balancer) estimateViewerCount(relay *Node) int {
	load := b.loads[relay.ID]
	count := load.ViewerCount
	for _, assigned := range load.assignments {
		count += assigned
	}
	return count
}
