package placement

import (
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
	// The same for standbys, relative to the mean of all relays.
	packedStandbysPerWorker = 500
	maxStandbyImbalance     = 1.25

	// maxUtilization is the projected utilization from which a relay is full.
	maxUtilization = 0.85
	// standbyCost is the cost of a displaced viewer's audio, relative to a viewer with video.
	standbyCost = 0.5
	// minSampleCount keeps a relay's fixed costs out of its estimated cost per viewer.
	minSampleCount = 500

	// standbyPoolSize bounds the relays that carry a class only for standbys. The viewers of a failed
	// relay move to this many relays.
	standbyPoolSize = 16
	// DefaultSmallAudienceSize is the initial Balancer.SmallAudienceSize. So few viewers add little to a hub's load.
	DefaultSmallAudienceSize = 32
	// maxRelayCount is the length of a viewer's list: active, standby and further candidates.
	maxRelayCount = 9
	// These bound the cache of rankings and the counts of viewers, which are not told when a class ends.
	maxRankingCount, maxCountedClassCount = 1024, 1 << 16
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
	// SmallAudienceSize is the number of a class's first viewers who share one active relay and one standby, which are both hubs.
	SmallAudienceSize int

	topology *Topology
	regions  []string
	loads    map[link.NodeID]*relayLoad
	// standbyCount and workerCount are sums over the relays.
	standbyCount, workerCount int
	// rankings caches rankRelays, which depends only on the topology.
	rankings map[class.ID]*classRankings
	// assignedCounts has the number of viewers that each class has had from this balancer and its predecessors.
	assignedCounts map[class.ID]int
}

// NewBalancer returns a Balancer that has no reports. topology has at least one relay.
func NewBalancer(topology *Topology) *Balancer {
	b := &Balancer{
		SmallAudienceSize: DefaultSmallAudienceSize, topology: topology, loads: make(map[link.NodeID]*relayLoad),
		rankings: make(map[class.ID]*classRankings), assignedCounts: make(map[class.ID]int),
	}
	for _, relay := range topology.Relays {
		b.loads[relay.ID] = &relayLoad{}
		b.workerCount += max(1, relay.WorkerCount)
	}
	b.regions = topology.GetRegions()
	return b
}

// WithTopology returns a Balancer for topology that has b's reports of the relays in both.
func (b *Balancer) WithTopology(topology *Topology) *Balancer {
	next := NewBalancer(topology)
	next.SmallAudienceSize, next.assignedCounts = b.SmallAudienceSize, b.assignedCounts
	for _, relay := range topology.Relays {
		if load := b.loads[relay.ID]; load != nil {
			next.loads[relay.ID] = load
			next.standbyCount += load.StandbyCount
		}
	}
	return next
}

// HandleReport records the load that relay has reported. It ignores other nodes.
func (b *Balancer) HandleReport(now timeline.Instant, relay link.NodeID, reported Load) {
	if load := b.loads[relay]; load != nil {
		load.heardAt, load.isSummarized = now, false
		b.updateLoad(now, load, reported)
	}
}

// HandleSummary records another gateway's TakeSummary, for the relays that do not report to this one.
func (b *Balancer) HandleSummary(now timeline.Instant, summary []Report) {
	for _, report := range summary {
		if load := b.loads[report.Relay]; load != nil && !load.isHeard(now) &&
			(load.reportedAt == 0 || now.Sub(load.reportedAt) > ReportInterval/2) {
			b.updateLoad(now, load, report.Load)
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
	var relays []Node
	for _, relay := range b.topology.Relays {
		if load := b.loads[relay.ID]; load.isHeard(now) {
			relay.ChangeDigest = load.ChangeDigest
			relays = append(relays, relay)
		}
	}
	return b.topology, relays
}

func (l *relayLoad) isHeard(now timeline.Instant) bool {
	return l.heardAt != 0 && now.Sub(l.heardAt) < 2*ReportInterval
}

func (b *Balancer) updateLoad(now timeline.Instant, l *relayLoad, reported Load) {
	b.standbyCount += reported.StandbyCount - l.StandbyCount
	l.reportedAt, l.Load = now, reported
	copy(l.assignments[1:], l.assignments[:])
	l.assignments[0] = 0
}

// GetLiveRelayCount returns the number of relays with a recent report.
func (b *Balancer) GetLiveRelayCount(now timeline.Instant) int {
	return len(filterNodes(getPointers(b.topology.Relays), func(n *Node) bool { return b.loads[n.ID].isLive(now) }))
}

func (l *relayLoad) isLive(now timeline.Instant) bool {
	return l.reportedAt != 0 && now.Sub(l.reportedAt) < reportTimeout
}

func (l *relayLoad) estimateViewerCount() int {
	count := l.ViewerCount
	for _, assigned := range l.assignments {
		count += assigned
	}
	return count
}
