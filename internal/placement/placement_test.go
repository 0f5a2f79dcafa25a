package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// newTopology returns regions "r0", "r1"... with one core each (IDs from 1) and relays (IDs from 100),
// two to a machine.
func newTopology(regionCount, relaysPerRegion int) (*Topology, map[link.NodeID]Node) {
	topology, nodes := &Topology{ShardCount: 3}, make(map[link.NodeID]Node)
	for index := range regionCount {
		region := fmt.Sprint("r", index)
		topology.Cores = append(topology.Cores, Node{ID: link.NodeID(index + 1), Region: region, Machine: region})
		for relay := range relaysPerRegion {
			topology.Relays = append(topology.Relays,
				Node{ID: link.NodeID(100 + len(topology.Relays)), Region: region, Machine: fmt.Sprint(region, "-", relay/2)})
		}
	}
	for _, node := range slices.Concat(topology.Cores, topology.Relays) {
		nodes[node.ID] = node
	}
	return topology, nodes
}

func TestPlaceClassBalancesShardsAndCores(t *testing.T) {
	topology, nodes := newTopology(6, 1)
	var running []link.ClassRoute
	shardLoads, coreLoads := make(map[uint8]int), make(map[link.NodeID]int)
	for range 36 {
		shard, cores := topology.PlaceClass("", running)
		if regions := (map[string]bool{
			nodes[cores[0]].Region: true, nodes[cores[1]].Region: true, nodes[cores[2]].Region: true,
		}); len(regions) != 3 || regions[""] {
			t.Fatalf("cores %v are not in three regions", cores)
		}
		running = append(running, link.ClassRoute{Shard: shard, Cores: cores})
		shardLoads[shard]++
		coreLoads[cores[0]]++
	}
	if maxShard, maxCore := slices.Max(slices.Collect(maps.Values(shardLoads))),
		slices.Max(slices.Collect(maps.Values(coreLoads))); maxShard != 12 || maxCore > 7 {
		t.Errorf("classes per shard = %v, per primary core = %v, expected 12 and at most 7", shardLoads, coreLoads)
	}
	if _, cores := topology.PlaceClass("r4", running); cores[0] != 5 {
		t.Errorf("cores = %v, expected the primary in the teacher's region", cores)
	}
	single, _ := newTopology(1, 1)
	if _, cores := single.PlaceClass("r9", nil); cores != (link.Cores{1}) {
		t.Errorf("cores = %v, expected the only core", cores)
	}
}

func TestGetParentsBuildsTwoLevelTree(t *testing.T) {
	for _, relaysPerRegion := range []int{1, 2, 3, 10} {
		topology, nodes := newTopology(2, relaysPerRegion)
		for id := range class.ID(20) {
			route := link.ClassRoute{ID: id + 1, Cores: link.Cores{2, 1}}
			isHub := func(relay link.NodeID) bool {
				return slices.Equal(topology.GetParents(relay, route)[:2], route.Cores[:2])
			}
			hubTotal, videoChildCounts := 0, make(map[link.NodeID]int)
			for _, relay := range topology.Relays {
				if isHub(relay.ID) {
					hubTotal++
					continue
				}
				parents := topology.GetParents(relay.ID, route)
				first, second := nodes[parents[0]], nodes[parents[1]]
				if !isHub(first.ID) || !isHub(second.ID) || first.Region != relay.Region || second.Region != relay.Region ||
					first.Machine == second.Machine || !slices.Equal(parents[2:4], route.Cores[:2]) || slices.Contains(parents, relay.ID) ||
					len(slices.Compact(slices.Sorted(slices.Values(parents)))) != len(parents) || len(parents) > 6+2*fallbackEdgeCount ||
					slices.ContainsFunc(parents[4:6], func(id link.NodeID) bool { return !isHub(id) || nodes[id].Region == relay.Region }) {
					t.Fatalf("edge %d has parents %v, expected its region's hubs on two machines, the cores, the other hubs, then a few "+
						"edges", relay.ID, parents)
				}
				videoChildCounts[first.ID]++
				if videoChildCounts[first.ID] > (relaysPerRegion-1)/2 {
					t.Fatalf("hub %d sends video to more than half of the edges", first.ID)
				}
			}
			if expected := 2 * min(2, relaysPerRegion); hubTotal != expected {
				t.Fatalf("class %d has %d hubs, expected %d", route.ID, hubTotal, expected)
			}
		}
	}
}

func TestClassUsesMoreRelaysAsItsAudienceGrows(t *testing.T) {
	const classID = 7
	topology, nodes := newTopology(6, 50)
	balancer, route := NewBalancer(topology), link.ClassRoute{ID: classID, Cores: link.Cores{1, 2}}
	actives, standbys, session := make(map[link.NodeID]int), make(map[link.NodeID]int), uint64(0)
	joinUntil := func(viewerCount uint64) {
		for ; session < viewerCount; session++ {
			relays := balancer.AssignRelays(1, classID, "r2", session)
			if nodes[relays[0]].Region != "r2" || nodes[relays[1]].Region == "r2" ||
				len(slices.Compact(slices.Sorted(slices.Values(relays)))) != maxRelayCount {
				t.Fatalf("relays = %v, expected %d distinct ones, the first in r2 and the second elsewhere", relays, maxRelayCount)
			}
			actives[relays[0]]++
			standbys[relays[1]]++
		}
	}
	isEdge := func(relay link.NodeID) bool { return topology.GetParents(relay, route)[0] != route.Cores[0] }
	joinUntil(DefaultSmallAudienceSize)
	used := slices.AppendSeq(slices.Collect(maps.Keys(actives)), maps.Keys(standbys))
	if len(used) != 2 || slices.ContainsFunc(used, isEdge) {
		t.Errorf("actives = %v, standbys = %v, expected one hub for each", actives, standbys)
	}
	clear(actives)
	joinUntil(DefaultSmallAudienceSize + packedViewersPerWorker)
	if used = slices.Collect(maps.Keys(actives)); len(used) != 1 || !isEdge(used[0]) {
		t.Errorf("the next %d viewers have the actives %v, expected one edge", packedViewersPerWorker, actives)
	}
	joinUntil(DefaultSmallAudienceSize * standbyPoolSize)
	clear(standbys)
	joinUntil(DefaultSmallAudienceSize*standbyPoolSize + packedViewersPerWorker)
	if len(standbys) != standbyPoolSize {
		t.Errorf("the last viewers have the standbys %v, expected %d relays", standbys, standbyPoolSize)
	}
}

func TestLoadIsBoundedPerWorkerWithDelayedReports(t *testing.T) {
	topology, _ := newTopology(1, 10)
	topology.Relays[0].WorkerCount = 3
	balancer := NewBalancer(topology)
	now, viewerCounts, reported := timeline.Instant(1), make(map[link.NodeID]int), make(map[link.NodeID]int)
	const viewerTotal = 24000
	for session := range uint64(viewerTotal) {
		if session%1000 == 0 {
			now = now.Add(ReportInterval)
			for _, relay := range topology.Relays {
				balancer.HandleReport(now, relay.ID, Load{ViewerCount: reported[relay.ID]})
			}
			reported = maps.Clone(viewerCounts)
		}
		viewerCounts[balancer.AssignRelays(now, class.ID(1+session%5/4), "r0", session)[0]]++
	}
	for _, relay := range topology.Relays {
		if perWorker, limit := viewerCounts[relay.ID]/max(1, relay.WorkerCount), viewerTotal/12*11/10; perWorker > limit {
			t.Errorf("relay %d has %d viewers per worker, expected at most %d", relay.ID, perWorker, limit)
		}
	}
}

func TestSilentRelaysGetNoViewers(t *testing.T) {
	topology, nodes := newTopology(2, 4)
	balancer := NewBalancer(topology)
	later := timeline.Instant(1).Add(reportTimeout)
	for _, relay := range topology.Relays {
		balancer.HandleReport(1, relay.ID, Load{})
		if relay.Region == "r1" {
			balancer.HandleReport(later, relay.ID, Load{})
		}
	}
	relays := balancer.AssignRelays(later, 1, "r0", 1)
	if slices.ContainsFunc(relays[:4], func(id link.NodeID) bool { return nodes[id].Region == "r0" }) {
		t.Errorf("relays = %v, expected the four of r1 first", relays)
	}
	if nodes[relays[0]].Machine == nodes[relays[1]].Machine {
		t.Errorf("relays = %v, expected the standby on another machine", relays)
	}
	if relays := balancer.AssignRelays(later.Add(reportTimeout), 1, "r0", 2); nodes[relays[0]].Region != "r0" {
		t.Errorf("relays = %v, expected one of r0 first when no relay reports", relays)
	}
}

func TestSilentRelaysAreNotListedWhileLiveOnesFillTheList(t *testing.T) {
	topology, nodes := newTopology(2, maxRelayCount)
	balancer := NewBalancer(topology)
	for _, relay := range topology.Relays[maxRelayCount:] {
		balancer.HandleReport(1, relay.ID, Load{})
	}
	for session := range uint64(100) {
		relays := balancer.AssignRelays(1, 1, "r0", session)
		if len(relays) != maxRelayCount || slices.ContainsFunc(relays, func(id link.NodeID) bool { return nodes[id].Region == "r0" }) {
			t.Fatalf("relays = %v, expected only the live relays of r1", relays)
		}
	}
}

func TestFullRelaysSpillOverAndKeepTheirReserve(t *testing.T) {
	for name, test := range map[string]struct {
		local, remote  Load
		expectedRegion string
	}{
		"room at home":         {Load{ViewerCount: 4000, Utilization: 0.7}, Load{}, "r0"},
		"full at home":         {Load{ViewerCount: 4000, Utilization: 0.9}, Load{}, "r1"},
		"reserved for standby": {Load{ViewerCount: 4000, StandbyCount: 4000, Utilization: 0.7}, Load{}, "r1"},
		"shedding video":       {Load{IsOverloaded: true}, Load{}, "r1"},
		"draining":             {Load{IsDraining: true}, Load{Utilization: 1}, "r1"},
		"full everywhere":      {Load{Utilization: 1}, Load{Utilization: 0.9}, "r0"},
	} {
		topology, nodes := newTopology(2, 2)
		balancer := NewBalancer(topology)
		for _, relay := range topology.Relays {
			balancer.HandleReport(1, relay.ID, map[string]Load{"r0": test.local, "r1": test.remote}[relay.Region])
		}
		if relays := balancer.AssignRelays(1, 1, "r0", 1); nodes[relays[0]].Region != test.expectedRegion {
			t.Errorf("%s: relays = %v, expected the first in %s", name, relays, test.expectedRegion)
		}
	}
}

func TestSummariesPassOnlyFirstHandReports(t *testing.T) {
	topology, _ := newTopology(2, 1)
	first, second := NewBalancer(topology), NewBalancer(topology)
	report := Report{100, Load{ViewerCount: 7, StandbyCount: 9, Utilization: 0.25, IsDraining: true}}
	first.HandleReport(1, report.Relay, report.Load)
	summary, err := DecodeReports(AppendReports(nil, first.TakeSummary(1)...))
	if err != nil || !slices.Equal(summary, []Report{report}) {
		t.Fatalf("summary = %v, %v", summary, err)
	}
	if second.HandleSummary(1, summary); second.GetLiveRelayCount(1) != 1 || len(second.TakeSummary(1)) != 0 {
		t.Errorf("the second gateway has %d live relays and the summary %v", second.GetLiveRelayCount(1), second.TakeSummary(1))
	}
	if late := first.TakeSummary(timeline.Instant(1).Add(reportTimeout)); len(late) != 0 {
		t.Errorf("the summary keeps a silent relay: %v", late)
	}
}

func FuzzDecodeReports(f *testing.F) {
	f.Add(AppendReports(nil, Report{1, Load{ViewerCount: 300, Utilization: 0.5}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		reports, err := DecodeReports(message)
		if again, _ := DecodeReports(AppendReports(nil, reports...)); err == nil && len(again) != len(reports) {
			t.Errorf("%d reports became %d", len(reports), len(again))
		}
	})
}

func BenchmarkAssignRelays(b *testing.B) {
	topology, _ := newTopology(6, 50)
	balancer := NewBalancer(topology)
	for session := uint64(0); b.Loop(); session++ {
		balancer.AssignRelays(1, class.ID(session%40), "r2", session)
	}
}

func TestSummaryHoldsEachReportOnce(t *testing.T) {
	topology, _ := newTopology(2, 3)
	balancer := NewBalancer(topology)
	balancer.HandleReport(1, topology.Relays[0].ID, Load{})
	if first, second := balancer.TakeSummary(1), balancer.TakeSummary(2); len(first) != 1 || len(second) != 0 {
		t.Errorf("summaries are %v and %v, expected one report in the first only", first, second)
	}
}

func TestClassPrefersAShardLedFromItsRegionWithinABound(t *testing.T) {
	topology, _ := newTopology(3, 1)
	topology.LeaderRegions = []string{"r0", "r1", "r2"}
	var running []link.ClassRoute
	var shardLoads [3]int
	for index := range 35 {
		shard, cores := topology.PlaceClass("r2", running)
		if running = append(running, link.ClassRoute{Shard: shard, Cores: cores}); index == 0 && shard != 2 {
			t.Errorf("class %d has shard %d, expected the one led from r2", index, shard)
		}
		shardLoads[shard]++
	}
	if shardLoads[2] != 15 {
		t.Errorf("classes per shard = %v, expected about half as many more in shard 2", shardLoads)
	}
}
