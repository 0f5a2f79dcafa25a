package fault

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// fakeCluster has gateways 1 and 2, floor nodes 3 to 5, cores 6 and 7, and relays 8 to 13. The first of each
// role is in the west, and regions alternate. Node 4 leads the shard. Methods that no test uses panic.
type fakeCluster struct {
	Cluster
	kernel       *kernel.Kernel
	viewerCounts map[link.NodeID]int
	outages      map[[2]link.NodeID]bool
	calls        []string
	announced    []*actor.Fault
	err          error
}

func (c *fakeCluster) recordCall(name string, id link.NodeID) error {
	c.calls = append(c.calls, fmt.Sprintf("%v %s %d", c.GetTime(), name, id))
	return nil
}

func (c *fakeCluster) GetTime() time.Duration         { return c.kernel.GetTime() }
func (c *fakeCluster) KillNode(id link.NodeID) error  { return c.recordCall("kill", id) }
func (c *fakeCluster) StartNode(id link.NodeID) error { return c.recordCall("start", id) }

func (c *fakeCluster) Schedule(at time.Duration, action func() error) {
	c.kernel.Schedule(at, func() {
		if err := action(); err != nil {
			c.err = err
		}
	})
}

func (c *fakeCluster) ReadNode(id link.NodeID) (NodeStatus, error) {
	status := NodeStatus{ViewerCount: c.viewerCounts[id]}
	if id == 4 {
		status.LedShards = []int{0}
	}
	return status, nil
}

func (*fakeCluster) GetAttachments() []actor.Attachment {
	return []actor.Attachment{
		{Kind: scenario.KindTeacher, Node: 7, Standby: 6},
		{Kind: scenario.KindViewers, Node: 8, Standby: 11}, {Kind: scenario.KindViewers, Node: 10, Standby: 13},
	}
}

func (c *fakeCluster) AnnounceFault(fault *actor.Fault) error {
	c.announced = append(c.announced, fault)
	return nil
}

func (c *fakeCluster) SetPaused(id link.NodeID, isPaused bool) error {
	return c.recordCall(fmt.Sprintf("paused=%v", isPaused), id)
}

func (c *fakeCluster) DrainNode(id link.NodeID, handleExit func() error) {
	c.err = c.recordCall("drain", id)
	c.Schedule(c.GetTime()+time.Second, handleExit)
}

func (c *fakeCluster) SetPath(from, to link.NodeID, params netem.Params) {
	c.outages[[2]link.NodeID{from, to}] = params.Outage
}

func startInjector(t *testing.T, faults ...string) (*Injector, *fakeCluster) {
	t.Helper()
	s, err := scenario.Parse([]byte("cluster: {relays_per_region: 3, machines_per_region: 4}\nclasses: [{viewers: 200}]\nfaults: [" +
		strings.Join(faults, ", ") + "]"))
	if err != nil {
		t.Fatal(err)
	}
	plan, topology := scenario.Expand(s), &placement.Topology{ShardCount: 1}
	for _, n := range plan.Nodes {
		if placed := (placement.Node{ID: n.ID, Region: n.Region, Machine: n.Machine}); n.Role == scenario.RoleRelay {
			topology.Relays = append(topology.Relays, placed)
		} else if n.Role == scenario.RoleCore {
			topology.Cores = append(topology.Cores, placed)
		}
	}
	c := &fakeCluster{kernel: kernel.New(1), viewerCounts: map[link.NodeID]int{8: 90, 10: 50}, outages: map[[2]link.NodeID]bool{}}
	layout := Layout{Topology: topology, Shards: [][]link.NodeID{{3, 4, 5}}, Routes: []link.ClassRoute{{ID: 1, Cores: link.Cores{6, 7}}}}
	return Start(plan, layout, c), c
}

func TestTargetSelectsNodes(t *testing.T) {
	for target, expected := range map[string][]link.NodeID{
		"{role: relay, select: busiest, count: 2}":           {8, 10},
		"{role: relay, select: busiest, standbys: also}":     {8, 11},
		"{serves: viewers, select: all, standbys: only}":     {11, 13},
		"{role: relay, select: busiest, viewer_share: 0.45}": {8},
		"{role: relay, select: busiest, viewer_share: 0.5}":  {8, 10},
		"{role: relay, viewer_share: 0.8}":                   nil,
		"{name: relay-3}":                                    {10},
		"{serves: teacher}":                                  {7},
		"{tier: primary_core}":                               {6},
		"{tier: primary_core, whole_machine: true}":          {6},
		"{role: gateway, region: west, whole_machine: true}": {1, 8},
		"{role: floor, select: leader}":                      {4},
		"{role: floor, select: follower, count: 2}":          {3, 5},
		"{region: east, select: all}":                        {2, 4, 7, 9, 11, 13},
		"{role: core, count: 3}":                             nil,
	} {
		_, c := startInjector(t, "{action: kill, target: "+target+"}")
		c.kernel.RunUntil(time.Second)
		var ids []link.NodeID
		for _, fault := range c.announced {
			ids = slices.Sorted(slices.Values(fault.Nodes))
		}
		if !slices.Equal(ids, expected) || (c.err != nil) != (expected == nil) {
			t.Errorf("%s selected %v with the error %v, expected %v", target, ids, c.err, expected)
		}
	}
}

func TestFaultTestsTheTargetsOfItsNodes(t *testing.T) {
	for fault, expected := range map[string]string{
		"action: kill, target: {role: floor, select: leader}":                   "{[T11] 0s}",
		"action: kill, target: {role: floor, select: follower}":                 "{[] 0s}",
		"action: pause, duration: 5s, target: {role: floor, count: 2}":          "{[] 6s}",
		"action: kill, target: {tier: edge}":                                    "{[T13] 0s}",
		"action: kill, target: {tier: hub}":                                     "{[T13 T15] 0s}",
		"action: kill, target: {region: east, select: all}":                     "{[T11 T13 T15] 0s}",
		"action: kill, check: T14, target: {role: core}":                        "{[T14] 0s}",
		"action: impair, duration: 1s, link: {loss: 0.1}, target: {role: core}": "{[] 0s}",
	} {
		_, c := startInjector(t, "{at: 1s, "+fault+"}")
		c.kernel.RunUntil(time.Second)
		if actual := fmt.Sprint(c.announced[0].Classes[0]); actual != expected {
			t.Errorf("%s: targets and end of the lost quorum = %s, expected %s", fault, actual, expected)
		}
	}
}

func TestSecondKillHitsTheSiblingThatGainedMost(t *testing.T) {
	in, c := startInjector(t, "{at: 1s, action: kill, target: {role: relay, select: busiest}}",
		"{at: 5s, action: kill, target: {role: relay, select: gained_most}}")
	c.kernel.RunUntil(2 * time.Second)
	c.viewerCounts[10], c.viewerCounts[11] = 80, 60
	c.kernel.RunUntil(6 * time.Second)
	records, err := in.Finish()
	if err != nil || !slices.Equal(c.calls, []string{"1s kill 8", "5s kill 11"}) ||
		!slices.Contains(records[0].Siblings, Sibling{Name: "relay-3", ViewersBefore: 50, AddedViewers: 30}) {
		t.Errorf("calls = %q, records = %+v, error = %v", c.calls, records, err)
	}
}

func TestTimingOfRepetitionsRollingRestartsAdditionsAndTriggers(t *testing.T) {
	in, c := startInjector(t,
		"{at: 1s, action: pause, duration: 1s, repeat: 2, interval: 3s, target: {tier: second_core}}",
		"{at: 10s, action: drain, duration: 500ms, stagger: 2s, target: {role: gateway, select: all}}",
		"{at: 20s, action: add, target: {role: relay, region: west}}",
		"{after: {request: invite, phase: sent, delay: 30ms}, action: kill, target: {tier: primary_core}}")
	c.kernel.RunUntil(21 * time.Second)
	if _, err := in.Finish(); err == nil {
		t.Error("Finish accepted a fault that was never triggered")
	}
	in.HandleTrigger(3, 21*time.Second)
	in.HandleTrigger(3, 22*time.Second)
	c.kernel.RunUntil(30 * time.Second)
	expected := []string{
		"1s paused=true 7", "2s paused=false 7", "4s paused=true 7", "5s paused=false 7",
		"10s drain 1", "11.5s start 1", "12s drain 2", "13.5s start 2", "20s start 12", "21.03s kill 6",
	}
	if _, err := in.Finish(); err != nil || c.err != nil || !slices.Equal(c.calls, expected) {
		t.Errorf("calls = %q with the errors %v and %v, expected %q", c.calls, err, c.err, expected)
	}
}

func TestOverlappingPartitionsHealSeparately(t *testing.T) {
	_, c := startInjector(t,
		"{at: 1s, action: partition, duration: 2s, target: {tier: primary_core}, peers: {region: east}}",
		"{at: 2s, action: partition, duration: 2s, direction: outbound, target: {tier: second_core}}")
	paths := [][2]link.NodeID{{6, 7}, {7, 6}, {6, 8}, {7, 8}, {8, 7}}
	for index, expected := range [][]bool{
		{true, true, false, false, false}, {true, true, false, true, false}, {false, true, false, true, false}, make([]bool, len(paths)),
	} {
		c.kernel.RunUntil(time.Duration(index+1) * time.Second)
		for position, path := range paths {
			if c.outages[path] != expected[position] {
				t.Errorf("at %v the outage of the path %v is %v", c.GetTime(), path, c.outages[path])
			}
		}
	}
}

func (c *fakeCluster) SetCPUShare(id link.NodeID, share float64) error {
	return c.recordCall(fmt.Sprintf("share=%v", share), id)
}

func TestOverlappingCPULossesMultiply(t *testing.T) {
	_, c := startInjector(t, "{at: 1s, action: slow_cpu, share: 0.5, duration: 3s, target: {names: [core-1]}}",
		"{at: 2s, action: slow_cpu, share: 0.75, duration: 3s, target: {names: [core-1]}}")
	c.kernel.RunUntil(6 * time.Second)
	expected := []string{"1s share=0.5 6", "2s share=0.125 6", "4s share=0.25 6", "5s share=1 6"}
	if !slices.Equal(c.calls, expected) || c.err != nil {
		t.Errorf("calls = %q with the error %v, expected %q", c.calls, c.err, expected)
	}
}

func TestStallsRepeatWithoutAnOutageAndReviveNoKilledNode(t *testing.T) {
	_, c := startInjector(t, "{at: 1s, action: stall, stall: 999ms, period: 1s, duration: 9s, target: {names: [core-1]}}",
		"{at: 5s, action: kill, target: {name: core-1}}")
	c.kernel.RunUntil(12 * time.Second)
	var actions []string
	for _, call := range c.calls {
		actions = append(actions, strings.Fields(call)[1])
	}
	if expected := append(slices.Repeat([]string{"paused=true", "paused=false"}, 4), "kill"); !slices.Equal(actions, expected) {
		t.Errorf("calls = %q, expected the actions %q", c.calls, expected)
	}
	if stall := c.announced[0]; len(c.announced) != 2 || stall.Outage.IsDown || len(stall.Classes[0].Targets) > 0 {
		t.Errorf("%d faults were announced, the first as %+v; expected 2, and no outage or target for the stalls", len(c.announced), stall)
	}
}

func TestFaultWithoutATargetIsMissedIfTheRunMustGoOn(t *testing.T) {
	injector, c := startInjector(t, "{action: kill, target: {role: core, count: 3}}", "{at: 1s, action: kill, target: {name: relay-3}}")
	injector.layout.SkipsMissingTargets = true
	c.kernel.RunUntil(2 * time.Second)
	records, err := injector.Finish()
	if err != nil || c.err != nil || len(records) != 2 || !records[0].IsMissed || records[1].IsMissed || len(c.calls) != 1 {
		t.Errorf("the records are %+v after the calls %v, with the errors %v and %v", records, c.calls, err, c.err)
	}
}
