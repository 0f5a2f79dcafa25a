package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/actor"
	"zuhra.academy/classroom/internal/fault"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/netem"
	"zuhra.academy/classroom/internal/replica"
	"zuhra.academy/classroom/internal/scenario"
)

// statusTimeout bounds the delay that reading one node adds to a fault.
const statusTimeout = 500 * time.Millisecond

// faultCluster is the fault.Cluster of real processes. It acts with signals, proxies and files, so the
// servers contain no code for faults. Only runFaults's goroutine calls it.
type faultCluster struct {
	*coordinator
	ctx   context.Context
	start time.Time
	// steps is ordered by time. posted receives the actions of other goroutines.
	steps  []faultStep
	posted chan func() error
}

type faultStep struct {
	at     time.Duration
	action func() error
}

// validateFaults rejects, before the run, what cannot be injected into real processes.
func validateFaults(plan *scenario.Plan) error {
	if hasRealFault(plan, func(f *scenario.Fault) bool { return f.Action == scenario.ActionClockStep }) {
		return errors.New("clock_step cannot be injected into real processes, which share the machine's clock: " +
			"set simulated_only on the fault, or use the simulator")
	}
	return nil
}

func hasRealFault(plan *scenario.Plan, matches func(*scenario.Fault) bool) bool {
	return slices.ContainsFunc(plan.Faults, func(f scenario.Fault) bool { return !f.SimulatedOnly && matches(&f) })
}

// runFaults injects the plan's faults until ctx ends.
func (c *coordinator) runFaults(ctx context.Context, start time.Time) ([]fault.Record, error) {
	f := &faultCluster{coordinator: c, ctx: ctx, start: start, posted: make(chan func() error)}
	injector := fault.Start(c.plan, fault.Layout{Topology: c.cluster.GetTopology(), Shards: c.cluster.Floor.Shards, Routes: c.routes}, f)
	for {
		var timeout <-chan time.Time
		if len(f.steps) > 0 {
			timeout = time.After(f.steps[0].at - f.GetTime())
		}
		var err error
		select {
		case <-ctx.Done():
			return injector.Finish()
		case trigger := <-c.triggers:
			injector.HandleTrigger(trigger.FaultIndex, trigger.At)
		case action := <-f.posted:
			err = action()
		case <-timeout:
			step := f.steps[0]
			f.steps = f.steps[1:]
			err = step.action()
		}
		if err != nil {
			return nil, err
		}
	}
}

func (f *faultCluster) GetTime() time.Duration { return time.Since(f.start) }

func (f *faultCluster) Schedule(at time.Duration, action func() error) {
	index := slices.IndexFunc(f.steps, func(step faultStep) bool { return step.at > at })
	if index < 0 {
		index = len(f.steps)
	}
	f.steps = slices.Insert(f.steps, index, faultStep{at, action})
}

func (f *faultCluster) ReadNode(id link.NodeID) (fault.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(f.ctx, statusTimeout)
	defer cancel()
	body, err := fetchDebugPage(ctx, f.cluster.GetNode(id), "/status")
	if err != nil {
		return fault.NodeStatus{}, err
	}
	var page struct {
		Relay struct {
			ViewerCount int `json:"viewer_count"`
		} `json:"relay"`
		Floor []replica.GroupStatus `json:"floor"`
	}
	if err := json.Unmarshal(body, &page); err != nil {
		return fault.NodeStatus{}, fmt.Errorf("decode the status of node %d: %w", id, err)
	}
	usage, err := readUsage(f.owned.GetPID(id))
	status := fault.NodeStatus{ViewerCount: page.Relay.ViewerCount, CPUSeconds: usage.CPUSeconds}
	for _, group := range page.Floor {
		if group.IsLeader {
			status.LedShards = append(status.LedShards, int(group.Group))
		}
	}
	return status, err
}

// GetAttachments is up to progressInterval old.
func (f *faultCluster) GetAttachments() []actor.Attachment {
	var attachments []actor.Attachment
	for _, generator := range f.generators {
		attachments = append(attachments, generator.progress.Load().Attachments...)
	}
	return attachments
}

func (f *faultCluster) AnnounceFault(announced *actor.Fault) error {
	f.printProgress("%s", announced.Name)
	return f.sendToGenerators(coordinatorMessage{Fault: announced})
}

// KillNode only stops the process, until the run ends: the closed sockets of a dead process would
// send its peers resets and ICMP errors.
func (f *faultCluster) KillNode(id link.NodeID) error {
	f.owned.killedNodes = append(f.owned.killedNodes, id)
	return f.owned.PauseNode(id)
}

func (f *faultCluster) CrashNode(id link.NodeID) error {
	f.owned.addUsage(id, 1)
	return f.owned.KillNode(id)
}

func (f *faultCluster) DrainNode(id link.NodeID, handleExit func() error) {
	f.owned.addUsage(id, 1)
	f.owned.drains.Go(func() {
		err := f.owned.StopNode(id)
		select {
		case f.posted <- func() error { return errors.Join(err, handleExit()) }:
		case <-f.ctx.Done():
		}
	})
}

func (f *faultCluster) StartNode(id link.NodeID) error { return f.owned.StartNode(id) }

func (f *faultCluster) SetPaused(id link.NodeID, isPaused bool) error {
	if isPaused {
		return f.owned.PauseNode(id)
	}
	return f.owned.ResumeNode(id)
}

func (f *faultCluster) SetPath(from, to link.NodeID, params netem.Params) {
	f.owned.getPath(from, to).SetParams(params)
}

func (f *faultCluster) SetClientCut(id link.NodeID, isOutboundCut, isInboundCut bool) error {
	address := f.cluster.GetNode(id).GetPublicMediaAddress()
	return f.sendToGenerators(coordinatorMessage{Cut: &clientCut{Address: address, ToClients: isOutboundCut, FromClients: isInboundCut}})
}

func (f *faultCluster) StepClock(link.NodeID, time.Duration) error { return validateFaults(f.plan) }

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(deadline)):
		return true
	}
}
