package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/scrape"
	"zuhra.academy/classroom/internal/link"
)

// statusTimeout bounds the delay that reading one node adds to a fault.
const statusTimeout = 500 * time.Millisecond

// faultCluster acts on this machine's processes, with signals, proxies and files, so the servers contain no
// code for faults. A faultShare decides which of its methods to call, and when.
type faultCluster struct {
	*coordinator
	ctx context.Context
	// posted passes the actions of other goroutines to that of the injector.
	posted chan func() error
}

var errClockStep = errors.New("clock_step cannot be injected into real processes, which share the machine's clock: " +
	"set simulated_only on the fault, or use the simulator")

// validateFaults rejects, before the run, what cannot be injected.
func (c *coordinator) validateFaults() error {
	switch {
	case hasRealFault(c.plan, func(f *scenario.Fault) bool { return f.Action == scenario.ActionClockStep }):
		return errClockStep
	case len(c.Machines) > 0 && hasRealFault(c.plan, func(f *scenario.Fault) bool { return f.After != nil }):
		return errors.New("a fault with the key after requires the run command, because only one machine would know its time")
	case c.layout.hasRegions() && !c.ExternalFaults && hasRealFault(c.plan, isPathFault):
		return errors.New(
			"machines with regions have no proxies between their nodes: inject partition and impair from outside, with --external-faults",
		)
	}
	return nil
}

func isPathFault(f *scenario.Fault) bool {
	return f.Action == scenario.ActionImpair || f.Action == scenario.ActionPartition && f.Cut != scenario.CutClients
}

func hasRealFault(plan *scenario.Plan, matches func(*scenario.Fault) bool) bool {
	return slices.ContainsFunc(plan.Faults, func(f scenario.Fault) bool { return !f.SimulatedOnly && matches(&f) })
}

func (f *faultCluster) ReadNode(id link.NodeID) (fault.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(f.ctx, statusTimeout)
	defer cancel()
	body, err := scrape.FetchDebugPage(ctx, f.cluster.GetNode(id), "/status")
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

func (f *faultCluster) StartNode(id link.NodeID) error {
	if err := f.owned.StartNode(id); err != nil {
		return err
	}
	return f.owned.enterCgroup(id)
}

func (f *faultCluster) SetPaused(id link.NodeID, isPaused bool) error {
	if isPaused {
		return f.owned.PauseNode(id)
	}
	return f.owned.ResumeNode(id)
}

func (f *faultCluster) SetPath(from, to link.NodeID, params netem.Params) {
	f.owned.getPath(from, to).SetParams(params)
}

func (f *faultCluster) SetClientLoss(id link.NodeID, outboundLoss, inboundLoss float64) error {
	address := f.cluster.GetNode(id).GetPublicMediaAddress()
	return f.sendToGenerators(coordinatorMessage{Cut: &clientCut{Address: address, ToClients: outboundLoss, FromClients: inboundLoss}})
}

func (f *faultCluster) StepClock(link.NodeID, time.Duration) error { return errClockStep }

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(deadline)):
		return true
	}
}
