package load

import (
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

func layOutScenario(t *testing.T, usesLocalRelays bool, texts ...string) (*scenario.Plan, *layout, error) {
	t.Helper()
	s, err := scenario.Parse([]byte("cluster: {relays_per_region: 2}\nclasses: [{viewers: 60}, {viewers: 20}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	var machines []Machine
	for _, text := range texts {
		machine, err := ParseMachine(text)
		if err != nil {
			return nil, nil, err
		}
		machines = append(machines, machine)
	}
	l, err := newLayout(plan, machines, usesLocalRelays)
	return plan, l, err
}

func TestLocalRelaysKeepViewersAndStandbysOnOneMachine(t *testing.T) {
	plan, l, err := layOutScenario(t, true, "a,gateway+floor+core+teachers", "b,relay+viewers", "c,relay+viewers")
	if err != nil {
		t.Fatal(err)
	}
	for machineIndex, expectedCount := range []int{2, 40, 40} {
		if count := len(l.clients[machineIndex]); count != expectedCount {
			t.Errorf("machine %d has %d clients, expected %d", machineIndex, count, expectedCount)
		}
		for _, assigned := range l.clients[machineIndex] {
			client := &plan.Clients[assigned.Index]
			if client.Role == link.RoleTeacher {
				continue
			}
			region := plan.Scenario.Cluster.Regions[client.RegionIndex]
			if len(assigned.Relays) != 2 || plan.Nodes[assigned.Relays[0]-1].Region != region ||
				plan.Nodes[assigned.Relays[1]-1].Region == region ||
				slices.ContainsFunc(assigned.Relays, func(id link.NodeID) bool { return l.nodeMachines[id-1] != machineIndex }) {
				t.Fatalf("%s of %s on machine %d has the relays %v", client.User, region, machineIndex, assigned.Relays)
			}
		}
	}
	if counts := l.countClassMachines(plan); !slices.Equal(counts, []int{3, 2}) {
		t.Errorf("the classes are on %v machines, expected [3 2]", counts)
	}
}

func TestMachinesWithRegionsHoldOnlyTheirOwn(t *testing.T) {
	plan, l, err := layOutScenario(t, false, "a,,east", "b,,west")
	if err != nil {
		t.Fatal(err)
	}
	for index, node := range plan.Nodes {
		if machineIndex := l.nodeMachines[index]; l.machines[machineIndex].Region != node.Region ||
			node.Machine != getMachineName(machineIndex) {
			t.Errorf("%+v is on machine %d", node, machineIndex)
		}
	}
	for machineIndex, clients := range l.clients {
		for _, assigned := range clients {
			region := plan.Scenario.Cluster.Regions[plan.Clients[assigned.Index].RegionIndex]
			if region != l.machines[machineIndex].Region ||
				assigned.Relays != nil {
				t.Errorf("%+v of %s is on machine %d", assigned, region, machineIndex)
			}
		}
	}
}

func TestBadMachinesAreNamed(t *testing.T) {
	for expected, machines := range map[string][]string{
		`role "hub" is not one of`:          {"a,hub"},
		"expected HOST":                     {"a,relay,west,extra"},
		`machine b has the region ""`:       {"a,,west", "b"},
		`machine a has the region "north"`:  {"a,,north"},
		`no machine has the role "floor"`:   {"a,gateway+core+relay+teachers+viewers"},
		`has a relay of the region "west"`:  {"a,gateway+floor+core+relay+teachers", "b,viewers"},
		"has one relay, expected at least ": {"a", "b", "c", "d"},
	} {
		if _, _, err := layOutScenario(t, true, machines...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives %v, expected %q", machines, err, expected)
		}
	}
}
