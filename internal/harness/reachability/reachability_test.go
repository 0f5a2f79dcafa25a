package reachability_test

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/reachability"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// IDs of the nodes in newViewer's cluster. The class has core1 and core2, and the viewer's list only relay1.
const (
	floor1 link.NodeID = iota + 2
	core1
	core2
	core3
	relay1
	relay2
	relay3
	relay4
)

type nodes = []link.NodeID

func newViewer(t *testing.T, classKeys string) (*reachability.Graph, *reachability.Viewer) {
	t.Helper()
	s, err := scenario.Parse([]byte("cluster: {regions: [west], floors: 1, cores: 3}\nlinks: {clean: 1}\n" +
		"classes: [{viewers: 1, joins: [{share: 1}], " + classKeys + "}]"))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	graph := reachability.NewGraph(plan)
	viewer := graph.NewViewer(&plan.Clients[1], plan.Clients[1].NewLink())
	viewer.RecordJoin(time.Second, link.Cores{core1, core2})
	return graph, viewer
}

func TestPathNeedsAtMostThreeLiveHops(t *testing.T) {
	cutCores := reachability.Outage{Nodes: nodes{core1, core2}, Peers: nodes{relay1, relay3, relay4}}
	cutRelay2 := reachability.Outage{Nodes: nodes{relay2}, Peers: nodes{relay1, relay4}}
	cutOthers := reachability.Outage{Nodes: nodes{relay2, relay3, relay4}, CutsClients: true}
	for name, testCase := range map[string]struct {
		outages []reachability.Outage
		isAlive bool
	}{
		"one core down":                {[]reachability.Outage{{Nodes: nodes{core1}, IsDown: true}}, true},
		"only another class's core up": {[]reachability.Outage{{Nodes: nodes{core1, core2}, IsDown: true}}, false},
		"cores cut from clients":       {[]reachability.Outage{{Nodes: nodes{core1, core2}, CutsClients: true}}, false},
		"one relay cut from clients":   {[]reachability.Outage{{Nodes: nodes{relay1}, CutsClients: true}}, true},
		"all relays cut from clients":  {[]reachability.Outage{cutOthers, {Nodes: nodes{relay1}, CutsClients: true}}, false},
		"cut from another region's clients": {[]reachability.Outage{cutOthers, {
			Nodes: nodes{relay1}, CutsClients: true, ClientRegions: []string{"east"},
		}}, true},
		"three hops": {[]reachability.Outage{cutOthers, cutCores, cutRelay2}, true},
		"four hops": {[]reachability.Outage{cutOthers, cutCores, cutRelay2, {Nodes: nodes{relay1}, Peers: nodes{relay3}}},
			false},
	} {
		graph, viewer := newViewer(t, "")
		for _, outage := range testCase.outages {
			outage.Start, outage.End = 5*time.Second, 10*time.Second
			graph.AddOutage(outage)
		}
		state := viewer.DescribePath(6*time.Second, 9*time.Second)
		if state.IsAlive != testCase.isAlive || state.IsDisturbed || !state.HasFault {
			t.Errorf("%s: state = %+v, expected IsAlive = %v, a fault and no disturbance", name, state, testCase.isAlive)
		}
		if state := viewer.DescribePath(10*time.Second, 13*time.Second); !state.IsAlive || state.HasFault {
			t.Errorf("%s: state after the outages = %+v", name, state)
		}
	}
}

func TestPathMayPassAnEnrolledRelay(t *testing.T) {
	graph, viewer := newViewer(t, "")
	graph.AddOutage(reachability.Outage{Nodes: nodes{relay1, relay2, relay3, relay4}, IsDown: true, End: reachability.Never})
	graph.AddOutage(reachability.Outage{Nodes: nodes{core1, core2}, IsDown: true, Start: 20 * time.Second, End: 22 * time.Second})
	graph.AddFleet([]scenario.FleetStep{{At: 2 * time.Second, RelaysPerRegion: 1}, {At: 30 * time.Second}})
	for second, expected := range map[int]bool{11: false, 12: true, 19: false, 22: true, 28: false, 31: false} {
		start := time.Duration(second) * time.Second
		if isAlive := viewer.DescribePath(start, start+3*time.Second).IsAlive; isAlive != expected {
			t.Errorf("from second %d, IsAlive = %t, expected %t", second, isAlive, expected)
		}
	}
}

func TestOnePathMustLastForTheWholeInterval(t *testing.T) {
	graph, viewer := newViewer(t, `link_changes: [{at: 20s, duration: 1s, who: {role: teacher}, down: {outage: true}},
		{at: 25s, duration: 1s, up: {loss: 0.3}}], interruptions: [{at: 30s, who: {role: teacher}, action: restart, duration: 1s}]`)
	graph.AddOutage(reachability.Outage{Start: 2 * time.Second, End: 3 * time.Second, Nodes: nodes{floor1}, IsDown: true})
	graph.AddOutage(reachability.Outage{Start: 5 * time.Second, End: 6 * time.Second, Nodes: nodes{core1}, IsDown: true})
	graph.AddOutage(reachability.Outage{Start: 7 * time.Second, End: reachability.Never, Nodes: nodes{core2}, IsDown: true})
	graph.ChangeCores(12*time.Second, 0, link.Cores{core3, core2})
	steady, disturbed := check.PathState{IsAlive: true, IsClean: true}, check.PathState{IsAlive: true, IsClean: true, IsDisturbed: true}
	for _, testCase := range []struct {
		start, end int
		expected   check.PathState
	}{
		{0, 2, check.PathState{}}, {1, 4, steady}, {4, 6, disturbed}, {4, 8, check.PathState{}}, {8, 11, steady},
		{11, 13, check.PathState{}},
		{12, 19, steady}, {19, 22, check.PathState{}}, {24, 27, check.PathState{IsAlive: true, IsDisturbed: true}},
		{29, 32, check.PathState{}}, {31, 35, steady},
	} {
		state := viewer.DescribePath(time.Duration(testCase.start)*time.Second, time.Duration(testCase.end)*time.Second)
		state.IsOwnLinkClean, state.HasFault = false, false
		if state.IsAlive != testCase.expected.IsAlive || state.IsAlive && state != testCase.expected {
			t.Errorf("from %d s to %d s: state = %+v, expected %+v", testCase.start, testCase.end, state, testCase.expected)
		}
	}
}

func TestFaultOfAnyRoleIsReported(t *testing.T) {
	for _, node := range (nodes{floor1, core1, relay2}) {
		graph, viewer := newViewer(t, "")
		graph.AddOutage(reachability.Outage{Start: 5 * time.Second, End: 20 * time.Second, Nodes: nodes{node}, IsDown: true})
		if state := viewer.DescribePath(10*time.Second, 11*time.Second); !state.HasFault {
			t.Errorf("the state during a fault of node %d is %+v, expected HasFault", node, state)
		}
	}
}
