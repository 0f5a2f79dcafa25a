package load

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/replica"
	"zuhra.academy/classroom/internal/scenario"
)

// statusTimeout bounds the delay that choosing a target adds to a fault.
const statusTimeout = 500 * time.Millisecond

// FaultRecord describes a fault that was injected.
type FaultRecord struct {
	Name    string        `json:"name"`
	Seconds float64       `json:"seconds"`
	Nodes   []link.NodeID `json:"nodes"`
}

// faultStep starts a fault or, if it has nodes, ends one.
type faultStep struct {
	at    time.Duration
	fault scenario.Fault
	nodes []link.NodeID
}

// faultInjector acts on the server processes with signals, so they contain no code for faults.
type faultInjector struct {
	cluster *ownedCluster
	random  *rand.Rand
	// running lists the nodes that no fault holds.
	running []scenario.NodeState
}

// injectFaults runs the plan's faults until none is left or ctx ends, and calls report for each.
func (c *ownedCluster) injectFaults(ctx context.Context, start time.Time, report func(FaultRecord) error) error {
	injector := faultInjector{cluster: c, random: c.plan.NewFaultRandom(), running: slices.Clone(c.plan.Nodes)}
	var steps []faultStep
	for _, fault := range c.plan.Scenario.Faults {
		steps = append(steps, faultStep{at: fault.At, fault: fault})
	}
	for len(steps) > 0 {
		slices.SortStableFunc(steps, func(a, b faultStep) int { return cmp.Compare(a.at, b.at) })
		step := steps[0]
		steps = steps[1:]
		if !sleepUntil(ctx, start.Add(step.at)) {
			return nil
		}
		if step.nodes != nil {
			if err := injector.endFault(step.fault.Action, step.nodes); err != nil {
				return err
			}
			continue
		}
		record, err := injector.startFault(ctx, step.fault)
		if err != nil {
			return fmt.Errorf("%s at %v: %w", step.fault.Action, step.at, err)
		}
		record.Seconds = time.Since(start).Seconds()
		if err := report(record); err != nil {
			return err
		}
		if step.fault.Action != scenario.ActionKill {
			steps = append(steps, faultStep{at: step.at + step.fault.Duration, fault: step.fault, nodes: record.Nodes})
		}
	}
	return nil
}

func (f *faultInjector) startFault(ctx context.Context, fault scenario.Fault) (FaultRecord, error) {
	if fault.Target.Select == scenario.SelectBusiest || fault.Target.Select == scenario.SelectLeader {
		if err := f.updateStates(ctx, fault.Target.Role); err != nil {
			return FaultRecord{}, err
		}
	}
	targets := fault.Target.SelectNodes(f.running, f.random)
	if len(targets) == 0 {
		return FaultRecord{}, fmt.Errorf("no running node matches the target %+v", fault.Target)
	}
	record := FaultRecord{Name: string(fault.Action)}
	for _, target := range targets {
		// A killed node only stops, until the run ends: the closed sockets of a dead process would
		// send its peers resets and ICMP errors.
		stopNode := f.cluster.PauseNode
		if fault.Action == scenario.ActionRestart {
			f.cluster.addUsage(target.ID, 1)
			stopNode = f.cluster.KillNode
		}
		if err := stopNode(target.ID); err != nil {
			return FaultRecord{}, err
		}
		f.running = slices.DeleteFunc(f.running, func(node scenario.NodeState) bool { return node.ID == target.ID })
		record.Name += " " + f.cluster.Config.GetNode(target.ID).Name
		record.Nodes = append(record.Nodes, target.ID)
	}
	record.Name += " at " + fault.At.String()
	return record, nil
}

func (f *faultInjector) endFault(action scenario.Action, nodes []link.NodeID) error {
	for _, id := range nodes {
		startNode := f.cluster.ResumeNode
		if action == scenario.ActionRestart {
			startNode = f.cluster.StartNode
		}
		if err := startNode(id); err != nil {
			return err
		}
		f.running = append(f.running, f.cluster.plan.Nodes[id-1])
	}
	slices.SortFunc(f.running, func(a, b scenario.NodeState) int { return cmp.Compare(a.ID, b.ID) })
	return nil
}

// updateStates reads the load and leadership of the running nodes with role. A relay's load is its
// viewer count, and any other node's its CPU time.
func (f *faultInjector) updateStates(ctx context.Context, role scenario.NodeRole) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for index := range f.running {
		node := &f.running[index]
		if role != "" && node.Role != role {
			continue
		}
		body, err := fetchDebugPage(ctx, f.cluster.Config.GetNode(node.ID), "/status")
		if err != nil {
			return err
		}
		var status struct {
			Relay struct {
				ViewerCount int `json:"viewer_count"`
			} `json:"relay"`
			Floor []replica.GroupStatus `json:"floor"`
		}
		if err := json.Unmarshal(body, &status); err != nil {
			return fmt.Errorf("decode the status of node %d: %w", node.ID, err)
		}
		usage, err := readUsage(f.cluster.GetPID(node.ID))
		if err != nil {
			return err
		}
		node.Load = usage.CPUSeconds
		if role == scenario.RoleRelay {
			node.Load = float64(status.Relay.ViewerCount)
		}
		node.IsLeader = slices.ContainsFunc(status.Floor, func(group replica.GroupStatus) bool {
			return group.IsLeader && int(group.Group) < len(f.cluster.Config.Floor.Shards)
		})
	}
	return nil
}

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(deadline)):
		return true
	}
}
