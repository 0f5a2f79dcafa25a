package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// newFleet returns one region whose first fixedCount relays are fixed. A relay's ID is its index plus one.
func newFleet(fixedCount, relayCount int) *Topology {
	topology := &Topology{ShardCount: 1}
	for index := range relayCount {
		topology.Relays = append(topology.Relays,
			Node{ID: link.NodeID(index + 1), Region: "north", Machine: string(rune('A' + index)), IsEnrolled: index >= fixedCount})
	}
	return topology
}

// applyPlans runs the plans of every relay for a number of seconds, in which each move takes two. It returns the number of moves.
func applyPlans(topology *Topology, loads []Load, seconds int, getCapacity func(index int) float64) (moveCount int) {
	balancer, pending := NewBalancer(topology), make([][][2]int, seconds+2)
	for second := range seconds {
		now := timeline.Instant(1).Add(time.Duration(second) * time.Second)
		for _, move := range pending[second] {
			if loads[move[0]].ViewerCount > 0 {
				loads[move[0]].ViewerCount--
				loads[move[1]].ViewerCount++
				moveCount++
			}
		}
		for index := range loads {
			loads[index].Utilization = min(1, float64(loads[index].ViewerCount)/getCapacity(index))
			balancer.HandleReport(now, link.NodeID(index+1), loads[index])
		}
		for index := range loads {
			for _, target := range balancer.PlanMoves(now, link.NodeID(index+1)) {
				pending[second+2] = append(pending[second+2], [2]int{index, int(target) - 1})
			}
		}
	}
	return moveCount
}

func getEqualCapacity(int) float64 { return 2800 }

func TestLoadIsEvenWithin90SecondsOfAnEnrolmentAndThenStays(t *testing.T) {
	for _, c := range []struct{ oldCount, newCount, viewerCount int }{{3, 6, 2500}, {3, 30, 2500}, {50, 100, 900}, {30, 31, 900}} {
		topology, loads := newFleet(3, c.newCount), make([]Load, c.newCount)
		for index := range c.oldCount {
			loads[index].ViewerCount = c.viewerCount
		}
		mean := float64(c.oldCount*c.viewerCount) / float64(c.newCount)
		if count := applyPlans(topology, loads, 90, getEqualCapacity); float64(count) > 1.1*mean*float64(c.newCount-c.oldCount) {
			t.Errorf("%+v: %d moves exceed the necessary ones by more than 10%%", c, count)
		}
		if slices.ContainsFunc(loads, func(l Load) bool { return math.Abs(float64(l.ViewerCount)-mean) > 0.2*mean }) {
			t.Errorf("%+v: loads = %v, expected each within 20%% of %.0f", c, loads, mean)
		}
		if count := applyPlans(topology, loads, 30, getEqualCapacity); count > 0 {
			t.Errorf("%+v: %d viewers moved in a balanced region", c, count)
		}
	}
}

func TestFullRelayGivesUpViewersAlthoughItHasTheMeanCount(t *testing.T) {
	topology, loads := newFleet(0, 3), []Load{{ViewerCount: 1000}, {ViewerCount: 1000}, {ViewerCount: 1000}}
	getCapacity := func(index int) float64 { return []float64{1050, 2800, 2800}[index] }
	applyPlans(topology, loads, 30, getCapacity)
	if count := applyPlans(topology, loads, 30, getCapacity); count > 0 || loads[0].Utilization >= maxUtilization {
		t.Errorf("loads = %v after %d late moves, expected no full relay and no move", loads, count)
	}
}

func TestDrainingRelaysSendViewersOnlyToThoseThatStay(t *testing.T) {
	loads := make([]Load, 30)
	for index := range loads {
		loads[index] = Load{ViewerCount: 150, IsDraining: index >= 3}
	}
	if count := applyPlans(newFleet(3, 30), loads, 15, getEqualCapacity); count != 27*150 ||
		slices.ContainsFunc(loads[:3], func(l Load) bool { return l.ViewerCount < 1350 }) {
		t.Errorf("loads = %v after %d moves, expected one move for each viewer of a draining relay", loads, count)
	}
}

func TestEnrolmentChangesNoHubAndEveryListHasAFixedRelay(t *testing.T) {
	getHubs := func(topology *Topology, id class.ID) [hubCount]link.NodeID {
		hubs, _ := topology.splitRegion(id, "north")
		return [hubCount]link.NodeID{hubs[0].ID, hubs[1].ID}
	}
	for fixedCount := range 5 {
		large := newFleet(fixedCount, 50)
		for id := range class.ID(100) {
			if before, after := getHubs(newFleet(fixedCount, 4), id), getHubs(large, id); before != after {
				t.Fatalf("with %d fixed relays, the hubs of class %d changed from %v to %v", fixedCount, id, before, after)
			}
			if relays := NewBalancer(large).AssignRelays(1, id, "north", uint64(id)); fixedCount > 0 &&
				int(slices.Min(relays)) > fixedCount {
				t.Fatalf("the list %v has none of the %d fixed relays", relays, fixedCount)
			}
		}
	}
}
