// Package fault runs the node faults of a plan: it chooses their targets when they fire, acts on a
// Cluster, and says which promises each fault tests. The simulator and the coordinator of real
// processes share it. It does no I/O, and one goroutine makes all calls.
package fault

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// Cluster is the set of server processes, simulated or real. Its times are those of the scenario.
type Cluster interface {
	GetTime() time.Duration
	// Schedule calls action at the time at. An error ends the run.
	Schedule(at time.Duration, action func() error)
	// ReadNode describes a responsive node.
	ReadNode(id link.NodeID) (NodeStatus, error)
	GetAttachments() []actor.Attachment
	// AnnounceFault passes a fault to the recorders, before it takes effect.
	AnnounceFault(fault *actor.Fault) error

	// KillNode is silent and final. CrashNode and DrainNode are followed by StartNode.
	KillNode(id link.NodeID) error
	CrashNode(id link.NodeID) error
	DrainNode(id link.NodeID, handleExit func() error)
	StartNode(id link.NodeID) error
	SetPaused(id link.NodeID, isPaused bool) error
	// SetCPUShare leaves a node that share of its CPU time, also after a restart.
	SetCPUShare(id link.NodeID, share float64) error
	// SetPath replaces the parameters of the traffic from one node to another.
	SetPath(from, to link.NodeID, params netem.Params)
	// SetClientLoss drops a share of what a node sends to clients (outbound) and receives from them. A share of 1 is a partition.
	SetClientLoss(id link.NodeID, outboundLoss, inboundLoss float64) error

	// CopyDisk saves the copy that DamageDisk restores for the same faultIndex.
	CopyDisk(id link.NodeID, faultIndex int) error
	DamageDisk(id link.NodeID, damage scenario.DiskDamage, faultIndex int) error
	// SetDiskLatency restores the normal latency if latency is 0.
	SetDiskLatency(id link.NodeID, latency time.Duration) error
	SetDiskFull(id link.NodeID, isFull bool) error
	StepClock(id link.NodeID, step time.Duration) error
}

// RegionCutter is a simulated Cluster, which can cut a node off from the clients of one region.
type RegionCutter interface {
	SetRegionCut(id link.NodeID, regionIndex int, isOutboundCut, isInboundCut bool)
}

// NodeStatus is what a node reports.
type NodeStatus struct {
	ViewerCount int
	// CPUSeconds counts from the start of the process. It is 0 in the simulator.
	CPUSeconds float64
	LedShards  []int
}

// Layout says where the plan's classes run.
type Layout struct {
	Topology *placement.Topology
	Shards   [][]link.NodeID
	// Routes is indexed like Plan.Classes.
	Routes []link.ClassRoute
	// LocalDelay is the one-way delay between the nodes of one region.
	LocalDelay  time.Duration
	IsSimulated bool
	// SkipsMissingTargets lets a run go on after a fault without a target, which slow machines cause by sending no readings.
	SkipsMissingTargets bool
}

// Record describes a fault that was injected or skipped.
type Record struct {
	Name    string        `json:"name"`
	Seconds float64       `json:"seconds"`
	Nodes   []link.NodeID `json:"nodes"`
	// Skipped is the reason for which the fault had no effect.
	Skipped string `json:"skipped,omitempty"`
	// IsMissed is set if a fault was skipped that is not optional.
	IsMissed bool      `json:"missed,omitempty"`
	Siblings []Sibling `json:"siblings,omitempty"`
}

// errNoTarget skips an optional fault, and ends the run for any other.
var errNoTarget = errors.New("no running node matches the target")

// DrainTimeout equals the time after which a draining process exits anyway.
const DrainTimeout = 8 * time.Second

// node is the injector's view of one node.
type node struct {
	scenario.Node
	// isDown is set while the process is absent or paused, and isHeld while any fault has selected it.
	isDown, isHeld bool
	// unavailableUntil is the time until which the node cannot vote.
	unavailableUntil time.Duration
	// viewersAtLastFault is the base of SelectGainedMost.
	viewersAtLastFault int
	// baselines holds a reading from shortly before each fault, oldest first.
	baselines []reading
	// isStalled is set while a stall has frozen the process. cpuLosses holds the shares of the slow_cpu faults in force.
	isStalled bool
	cpuLosses []float64
}

// Injector runs the faults of one plan.
type Injector struct {
	plan    *scenario.Plan
	layout  Layout
	cluster Cluster
	random  *rand.Rand
	// nodes is indexed by ID - 1, and hasFired like Plan.Faults.
	nodes    []node
	hasFired []bool
	// pathFaults holds the partitions and impairments in force, oldest first.
	pathFaults []*pathFault
	records    []*Record
}

// Start schedules the plan's faults. The nodes that a fault adds must be down.
func Start(plan *scenario.Plan, layout Layout, cluster Cluster) *Injector {
	in := &Injector{plan: plan, layout: layout, cluster: cluster, random: plan.NewFaultRandom(), hasFired: make([]bool, len(plan.Faults))}
	for _, planned := range plan.Nodes {
		in.nodes = append(in.nodes, node{Node: planned, isDown: planned.AddedBy != 0})
	}
	for index := range plan.Faults {
		f := &plan.Faults[index]
		if (f.SimulatedOnly || len(f.ClientRegions) > 0) && !layout.IsSimulated {
			in.hasFired[index] = true
			in.skipFault(f, f.At, "it is simulated only")
			continue
		}
		if f.Disk == scenario.DiskRestored {
			cluster.Schedule(max(f.At-f.CopyAge, 0), func() error { return in.copyDisks(index) })
		}
		cluster.Schedule(max(f.At-baselineDuration, 0), func() error { in.readBaselines(); return nil })
		if f.After == nil {
			in.scheduleFault(index, f.At)
		}
	}
	return in
}

// HandleTrigger starts the fault with index in Plan.Faults, whose trigger occurred at the time at.
// Only the first call for a fault counts.
func (in *Injector) HandleTrigger(index int, at time.Duration) {
	if f := &in.plan.Faults[index]; !in.hasFired[index] && (f.After.Within == 0 || at <= f.At+f.After.Within) {
		in.scheduleFault(index, at+f.After.Delay)
	}
}

// Finish returns the records in order of injection. It fails if a listed fault was never triggered.
func (in *Injector) Finish() ([]Record, error) {
	for index := range in.plan.Faults {
		if f := &in.plan.Faults[index]; !in.hasFired[index] && !f.IsOptional {
			return nil, fmt.Errorf("faults[%d]: no request %q was %s after %v", index, f.After.Request, f.After.Phase, f.At)
		}
	}
	records := make([]Record, len(in.records))
	for index, record := range in.records {
		records[index] = *record
	}
	return records, nil
}

func (in *Injector) skipFault(f *scenario.Fault, at time.Duration, reason string) {
	in.records = append(in.records, &Record{Name: fmt.Sprintf("%s at %v", f.Action, at), Seconds: at.Seconds(), Skipped: reason})
}

func (in *Injector) copyDisks(faultIndex int) error {
	for index := range in.nodes {
		if n := &in.nodes[index]; n.Role == scenario.RoleFloor {
			if err := in.cluster.CopyDisk(n.ID, faultIndex); err != nil {
				return fmt.Errorf("copy the disk of %s: %w", n.Name, err)
			}
		}
	}
	return nil
}

func (in *Injector) scheduleFault(index int, at time.Duration) {
	in.hasFired[index] = true
	in.scheduleAttempt(index, at, at+leaderTransferTimeout)
}

// A shard has no leader while leadership is transferred, so a fault that selects the leader waits this long for one.
const leaderTransferTimeout, leaderPollInterval = 150 * time.Millisecond, 50 * time.Millisecond

func (in *Injector) scheduleAttempt(index int, at, deadline time.Duration) {
	f := &in.plan.Faults[index]
	in.cluster.Schedule(at, func() error {
		err := in.fireFault(index, at)
		switch {
		case errors.Is(err, errNoTarget) && f.IsOptional:
			in.skipFault(f, at, errNoTarget.Error())
		case errors.Is(err, errNoTarget) && f.Target.Select == scenario.SelectLeader && at < deadline:
			in.scheduleAttempt(index, at+leaderPollInterval, deadline)
		case errors.Is(err, errNoTarget) && in.layout.SkipsMissingTargets:
			in.skipFault(f, at, errNoTarget.Error())
			in.records[len(in.records)-1].IsMissed = true
		case err != nil:
			return fmt.Errorf("%s at %v: %w", f.Action, at, err)
		}
		return nil
	})
}

// occurrence is one application of a fault to some nodes.
type occurrence struct {
	*scenario.Fault
	index          int
	targets, peers []*node
	at             time.Duration
	// remainingCount is the number of repetitions that follow.
	remainingCount int
}

func (in *Injector) fireFault(index int, at time.Duration) error {
	f := &in.plan.Faults[index]
	// A stalled node could not say whether it is a target.
	if err := in.endStalls(in.filterNodes(func(*node) bool { return true })); err != nil {
		return err
	}
	targets, peers, err := in.selectNodes(index)
	if err != nil {
		return err
	}
	setHeld(f, targets, true)
	groupSize := len(targets)
	if f.Stagger > 0 {
		groupSize = 1
	}
	for group := range slices.Chunk(targets, groupSize) {
		o := occurrence{Fault: f, index: index, targets: group, peers: peers, at: at, remainingCount: max(f.Repeat-1, 0)}
		in.cluster.Schedule(at, func() error { return in.startOccurrence(o) })
		at += f.Stagger
	}
	return nil
}

func (in *Injector) startOccurrence(o occurrence) error {
	record := &Record{Name: in.describeOccurrence(&o), Seconds: in.cluster.GetTime().Seconds()}
	for _, n := range o.targets {
		record.Nodes = append(record.Nodes, n.ID)
	}
	in.records = append(in.records, record)
	if err := in.cluster.AnnounceFault(in.classifyOccurrence(&o, record)); err != nil {
		return err
	}
	in.measureSiblings(&o, record)
	if o.IsPathFault() {
		return in.startPathFault(o)
	}
	runningCount := len(o.targets)
	finish := func() error {
		if runningCount--; runningCount == 0 {
			in.endOccurrence(o)
		}
		return nil
	}
	for _, n := range o.targets {
		if err := in.applyAction(&o, n, finish); err != nil {
			return fmt.Errorf("%s: %w", record.Name, err)
		}
	}
	return nil
}

// endOccurrence releases the nodes, or schedules the next repetition.
func (in *Injector) endOccurrence(o occurrence) {
	if o.remainingCount > 0 {
		o.at, o.remainingCount = max(o.at+o.Interval, in.cluster.GetTime()), o.remainingCount-1
		in.cluster.Schedule(o.at, func() error { return in.startOccurrence(o) })
		return
	}
	setHeld(o.Fault, o.targets, false)
}

// applyAction calls finish when the action on n has ended.
func (in *Injector) applyAction(o *occurrence, n *node, finish func() error) error {
	if o.IsSlowdown() {
		return in.startSlowdown(o, n, finish)
	}
	if err := in.endStalls([]*node{n}); err != nil {
		return err
	}
	c := in.cluster
	endLater := func(undo func() error) error {
		c.Schedule(c.GetTime()+o.Duration.Min, func() error {
			n.isDown = false
			if err := undo(); err != nil {
				return fmt.Errorf("end %s of %s: %w", o.Action, n.Name, err)
			}
			return finish()
		})
		return nil
	}
	startNode := func() error { return c.StartNode(n.ID) }
	switch o.Action {
	case scenario.ActionKill:
		n.isDown = true
		return c.KillNode(n.ID)
	case scenario.ActionPause:
		n.isDown = true
		return errors.Join(c.SetPaused(n.ID, true), endLater(func() error { return c.SetPaused(n.ID, false) }))
	case scenario.ActionRestart:
		n.isDown = true
		err := c.CrashNode(n.ID)
		if err == nil && n.Role == scenario.RoleFloor {
			err = c.DamageDisk(n.ID, o.Disk, o.index)
		}
		return errors.Join(err, endLater(startNode))
	case scenario.ActionDrain:
		n.isDown = true
		c.DrainNode(n.ID, func() error { return endLater(startNode) })
		return nil
	case scenario.ActionAdd:
		n.isDown = false
		return errors.Join(startNode(), finish())
	case scenario.ActionSlowDisk:
		return errors.Join(c.SetDiskLatency(n.ID, o.Latency), endLater(func() error { return c.SetDiskLatency(n.ID, 0) }))
	case scenario.ActionFullDisk:
		return errors.Join(c.SetDiskFull(n.ID, true), endLater(func() error { return c.SetDiskFull(n.ID, false) }))
	case scenario.ActionClockStep:
		return errors.Join(c.StepClock(n.ID, o.Step), finish())
	default:
		return fmt.Errorf("the action %q does not apply to single nodes", o.Action)
	}
}

// maxNamedNodeCount keeps the name of a region's loss short.
const maxNamedNodeCount = 4

func (in *Injector) describeOccurrence(o *occurrence) string {
	words := []string{string(o.Action)}
	for _, n := range o.targets[:min(len(o.targets), maxNamedNodeCount)] {
		words = append(words, n.Name)
	}
	if count := len(o.targets) - maxNamedNodeCount; count > 0 {
		words = append(words, fmt.Sprintf("and %d more", count))
	}
	for _, detail := range []string{string(o.Disk), string(o.Direction), string(o.Cut)} {
		if detail != "" {
			words = append(words, "("+detail+")")
		}
	}
	return fmt.Sprintf("%s at %v", strings.Join(words, " "), o.at.Round(time.Millisecond))
}
