package placement

import (
	"math"
	"slices"
	"sort"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// maxMovesPerWorker bounds the viewers that one plan takes from each worker of a relay, and that all plans of a second give to
	// each worker of their targets. Each move costs the target a handshake.
	maxMovesPerWorker = 40
	// maxEvacuationsPerWorker replaces that while a relay leaves, which has a deadline.
	maxEvacuationsPerWorker = 150
	// surplusShare is the part of a relay's surplus that one plan moves. It is small, because a move shows in the reports only
	// after about two seconds.
	surplusShare = 0.125
	// minLoadDifference is the least difference between two relays that causes a move, as a share of their region's mean load.
	minLoadDifference = 0.1
	// maxTargetUtilization keeps a target clear of maxUtilization, so that its viewers do not move back.
	maxTargetUtilization = 0.65
)

// moveTarget is a relay with room for weight more viewers.
type moveTarget struct {
	*Node
	weight float64
}

// PlanMoves returns a target in the region of the relay source for each viewer that source is to give up now. The relay asks once a
// second. One that drains gives up all viewers, and one that is full some. Any other gives its surplus over the region's mean to the
// enrolled relays below that mean.
func (b *Balancer) PlanMoves(now timeline.Instant, source link.NodeID) []link.NodeID {
	load := b.loads[source]
	if load == nil || !load.isLive(now) || load.ViewerCount == 0 {
		return nil
	}
	self := &b.topology.Relays[slices.IndexFunc(b.topology.Relays, func(n Node) bool { return n.ID == source })]
	peers := filterNodes(getPointers(b.topology.Relays), func(n *Node) bool { return n.Region == self.Region && b.loads[n.ID].isLive(now) })
	var viewerCount, workerCount, stayingWorkerCount float64
	for _, peer := range peers {
		viewerCount, workerCount = viewerCount+float64(b.loads[peer.ID].ViewerCount), workerCount+peer.getWeight()
		if !b.loads[peer.ID].IsDraining {
			stayingWorkerCount += peer.getWeight()
		}
	}
	mean, own, limit := viewerCount/max(stayingWorkerCount, 1), float64(load.ViewerCount), float64(maxMovesPerWorker)
	count := (own - max(mean, packedViewersPerWorker)*self.getWeight()) * surplusShare
	if load.IsDraining {
		count, limit = own, maxEvacuationsPerWorker
	} else if load.Utilization >= maxUtilization {
		count = max(count, own*(1-maxTargetUtilization/load.Utilization)*surplusShare)
	}
	var (
		targets           []moveTarget
		targetWorkerCount float64
	)
	for _, peer := range peers {
		if weight := b.getMoveWeight(self, peer, mean); weight > 0 && peer != self {
			targets, targetWorkerCount = append(targets, moveTarget{peer, weight}), targetWorkerCount+peer.getWeight()
		}
	}
	// Every relay that is no target may be a source at the same time.
	limit *= self.getWeight() * min(1, targetWorkerCount/(workerCount-targetWorkerCount))
	return drawTargets(targets, int(math.Ceil(min(count, limit))), hashPair(uint64(now), uint64(source)))
}

func (n *Node) getWeight() float64 { return float64(max(1, n.WorkerCount)) }

// getMoveWeight returns the share of the viewers of self that peer gets, in any unit. mean is in viewers per worker.
func (b *Balancer) getMoveWeight(self, peer *Node, mean float64) float64 {
	source, load := b.loads[self.ID], b.loads[peer.ID]
	difference := float64(source.ViewerCount)/self.getWeight() - float64(load.estimateViewerCount())/peer.getWeight()
	deficit := mean*peer.getWeight() - float64(load.estimateViewerCount())
	switch {
	case load.IsDraining || load.IsOverloaded:
		return 0
	case source.IsDraining && load.Utilization < maxUtilization:
		return max(deficit, 1)
	case load.Utilization >= maxTargetUtilization:
		return 0
	case source.Utilization >= maxUtilization:
		return (maxTargetUtilization - load.Utilization) * peer.getWeight()
	case peer.IsEnrolled && difference > minLoadDifference*mean:
		// A fixed relay below the mean is a hub, or has restarted and gets its own viewers back.
		return deficit
	}
	return 0
}

// drawTargets returns count IDs, each drawn by the weights of targets.
func drawTargets(targets []moveTarget, count int, seed uint64) (drawn []link.NodeID) {
	bounds, total := make([]float64, len(targets)), 0.0
	for index, target := range targets {
		total += target.weight
		bounds[index] = total
	}
	for index := range count {
		position := total * float64(hashPair(seed, uint64(index))>>11) / (1 << 53)
		drawn = append(drawn, targets[sort.SearchFloat64s(bounds, position)].ID)
	}
	return drawn
}

// IncludeFixedRelay replaces the last of relays with a fixed relay, preferably of region, if all of them are enrolled. A viewer with
// the list then survives the loss of every enrolled relay at once.
func (t *Topology) IncludeFixedRelay(relays []link.NodeID, region string, session uint64) []link.NodeID {
	isListed := func(n Node) bool { return !n.IsEnrolled && slices.Contains(relays, n.ID) }
	if len(relays) < 2 || slices.ContainsFunc(t.Relays, isListed) {
		return relays
	}
	fixed := filterNodes(getPointers(t.Relays), func(n *Node) bool { return !n.IsEnrolled })
	if fixed = preferNodes(fixed, func(n *Node) bool { return n.Region == region }); len(fixed) > 0 {
		relays[len(relays)-1] = fixed[mixBits(session)%uint64(len(fixed))].ID
	}
	return relays
}
