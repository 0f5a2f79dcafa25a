package placement

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var eveningSize = flag.Int("viewers", 100_000, "size of TestEvening")

const (
	// A relay of the evening has 1,000 viewers on average, and is fully utilized at relayCapacity.
	meanViewersPerRelay = 1000
	relayCapacity       = 1800
	meanClassSize       = 10_000
	joinDuration        = 30 * time.Second
	gatewaysPerRegion   = 2
)

// regionShares are the regions' parts of the viewers and of the relays.
var regionShares = []float64{0.30, 0.22, 0.16, 0.13, 0.11, 0.08}

type placedViewer struct {
	class  class.ID
	relays []link.NodeID
}

// evening runs the gateways' balancers against relays that report their load one interval late.
type evening struct {
	topology  *Topology
	regions   map[link.NodeID]string
	routes    []link.ClassRoute
	balancers [][gatewaysPerRegion]*Balancer
	viewers   []placedViewer
	// loads is the truth, and reported what the next reports say.
	loads, reported map[link.NodeID]Load
	now             timeline.Instant
}

func newEvening(viewerCount int) *evening {
	e := &evening{topology: &Topology{ShardCount: 12}, regions: map[link.NodeID]string{}, loads: map[link.NodeID]Load{}, now: 1}
	for index, share := range regionShares {
		region := fmt.Sprint("r", index)
		for range 2 {
			e.topology.Cores = append(e.topology.Cores, Node{ID: link.NodeID(1 + len(e.topology.Cores)), Region: region})
		}
		for range int(share * float64(viewerCount) / meanViewersPerRelay) {
			id := link.NodeID(100 + len(e.topology.Relays))
			e.topology.Relays = append(e.topology.Relays, Node{ID: id, Region: region, Machine: fmt.Sprint("m", id)})
			e.regions[id] = region
		}
	}
	for range regionShares {
		e.balancers = append(e.balancers, [...]*Balancer{NewBalancer(e.topology), NewBalancer(e.topology)})
	}
	for index := range viewerCount / meanClassSize {
		route := link.ClassRoute{ID: class.ID(index + 1)}
		route.Shard, route.Cores = e.topology.PlaceClass("", e.routes)
		e.routes = append(e.routes, route)
	}
	return e
}

func drawIndex(random *rand.Rand, shares []float64) int {
	remainder := random.Float64()
	for index, share := range shares {
		if remainder -= share; remainder < 0 {
			return index
		}
	}
	return len(shares) - 1
}

// joinViewers spreads the joins of all classes over joinDuration. The largest class is six times the smallest.
func (e *evening) joinViewers(viewerCount int) {
	random, classShares, total := rand.New(rand.NewPCG(1, 1)), make([]float64, len(e.routes)), 0.0
	for index := range classShares {
		rank := float64(index) / float64(len(classShares)-1)
		classShares[index] = 1 + 5*rank*rank*rank*rank
		total += classShares[index]
	}
	for index := range classShares {
		classShares[index] /= total
	}
	for session := range viewerCount {
		if session%(viewerCount/int(joinDuration/ReportInterval)) == 0 {
			e.reportLoads()
		}
		region, id := drawIndex(random, regionShares), e.routes[drawIndex(random, classShares)].ID
		relays := e.balancers[region][session%gatewaysPerRegion].AssignRelays(e.now, id, fmt.Sprint("r", region), uint64(session))
		active, standby := e.loads[relays[0]], e.loads[relays[1]]
		active.ViewerCount++
		standby.StandbyCount++
		e.loads[relays[0]], e.loads[relays[1]], e.viewers = active, standby, append(e.viewers, placedViewer{id, relays})
	}
}

func (e *evening) reportLoads() {
	e.now = e.now.Add(ReportInterval)
	for _, relay := range e.topology.Relays {
		load := e.reported[relay.ID]
		load.Utilization = float64(load.ViewerCount) / relayCapacity
		for _, balancers := range e.balancers {
			for _, balancer := range balancers {
				balancer.HandleReport(e.now, relay.ID, load)
			}
		}
	}
	e.reported = maps.Clone(e.loads)
}

// failRelays moves each viewer of a dead relay to the first live one in its list. It returns their
// number, how many of them had no live standby, and the highest utilization with their audio.
func (e *evening) failRelays(isDead func(link.NodeID) bool) (displacedCount, coldCount int, maxUtilization float64) {
	added := map[link.NodeID]int{}
	for _, viewer := range e.viewers {
		if isDead(viewer.relays[0]) {
			index := slices.IndexFunc(viewer.relays, func(id link.NodeID) bool { return !isDead(id) })
			if displacedCount++; index != 1 {
				coldCount++
			}
			added[viewer.relays[max(index, 0)]]++
		}
	}
	for id, count := range added {
		maxUtilization = max(maxUtilization, (float64(e.loads[id].ViewerCount)+standbyCost*float64(count))/relayCapacity)
	}
	return displacedCount, coldCount, maxUtilization
}

// countStreams returns, for each relay, the classes that it receives with video and at all, and the
// streams that it sends to other relays.
func (e *evening) countStreams() (videoCounts, classCounts, childCounts []int) {
	type branch struct {
		relay link.NodeID
		class class.ID
	}
	hasVideo := map[branch]bool{}
	for _, viewer := range e.viewers {
		hasVideo[branch{viewer.relays[0], viewer.class}] = true
		standby := branch{viewer.relays[1], viewer.class}
		if !hasVideo[standby] {
			hasVideo[standby] = false
		}
	}
	videos, classes, children := map[link.NodeID]int{}, map[link.NodeID]int{}, map[link.NodeID]int{}
	for b, isVideo := range hasVideo {
		classes[b.relay]++
		if isVideo {
			videos[b.relay]++
		}
		for _, parent := range e.topology.GetParents(b.relay, e.routes[b.class-1])[:2] {
			children[parent]++
		}
	}
	for _, relay := range e.topology.Relays {
		videoCounts, classCounts, childCounts = append(videoCounts, videos[relay.ID]), append(classCounts, classes[relay.ID]),
			append(childCounts, children[relay.ID])
	}
	return videoCounts, classCounts, childCounts
}

func describeCounts(counts []int) string {
	sorted := slices.Sorted(slices.Values(counts))
	return fmt.Sprintf("median %d, maximum %d", sorted[len(sorted)/2], sorted[len(sorted)-1])
}

// TestEvening places -viewers viewers in a wave of 30 s, and then fails the busiest relays and each region.
func TestEvening(t *testing.T) {
	t.Parallel()
	e, started := newEvening(*eveningSize), time.Now()
	e.joinViewers(*eveningSize)
	t.Logf("%d viewers, %d classes, %d relays: %v for each join", len(e.viewers), len(e.routes), len(e.topology.Relays),
		time.Since(started)/time.Duration(len(e.viewers)))
	var viewerCounts, standbyCounts []int
	for _, relay := range e.topology.Relays {
		viewerCounts, standbyCounts = append(viewerCounts, e.loads[relay.ID].ViewerCount),
			append(standbyCounts, e.loads[relay.ID].StandbyCount)
	}
	videoCounts, classCounts, childCounts := e.countStreams()
	t.Logf("viewers of a relay: %s; standbys: %s", describeCounts(viewerCounts), describeCounts(standbyCounts))
	t.Logf("classes of a relay with video: %s; with audio: %s; streams to other relays: %s", describeCounts(videoCounts),
		describeCounts(classCounts), describeCounts(childCounts))
	if slices.Max(standbyCounts) > 3*meanViewersPerRelay/2 {
		t.Errorf("a relay has %d standbys, expected at most 1.5 times the mean", slices.Max(standbyCounts))
	}
	if limit := int(maxUtilization * relayCapacity); slices.Max(viewerCounts) > limit {
		t.Errorf("a relay has %d viewers, expected at most %d", slices.Max(viewerCounts), limit)
	}

	busiest := slices.SortedFunc(maps.Keys(e.loads), func(a, b link.NodeID) int {
		return (e.loads[b].ViewerCount-e.loads[a].ViewerCount)<<16 + int(a) - int(b)
	})
	for index := -1; index < len(regionShares); index++ {
		name, isDead := "the busiest relay", func(id link.NodeID) bool { return id == busiest[0] }
		if index >= 0 {
			name = fmt.Sprint("r", index)
			isDead = func(id link.NodeID) bool { return e.regions[id] == name }
		}
		displacedCount, coldCount, utilization := e.failRelays(isDead)
		t.Logf("loss of %s: %d viewers displaced, %d without a standby, highest utilization %.2f", name, displacedCount,
			coldCount, utilization)
		if coldCount > 0 || utilization > 1 {
			t.Errorf("after the loss of %s, expected a standby for every viewer and no relay above its capacity", name)
		}
	}
}
