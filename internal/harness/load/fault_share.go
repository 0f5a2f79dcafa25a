package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// decisionLead is how long before a fault several machines choose its targets, so that all can act at
	// its time. They wait up to readingTimeout for each other's readings.
	decisionLead   = time.Second
	readingTimeout = 750 * time.Millisecond
	// exitAllowance is the time that a drained process takes to exit.
	exitAllowance = time.Second
	// maxPendingActionCount is above the paths that a partition of 1,000 nodes changes at one machine.
	maxPendingActionCount = 1 << 16
)

// faultShare is the fault.Cluster of one machine. Every machine runs the same injector on the same readings,
// so all choose the same targets, and each acts on its own processes only.
type faultShare struct {
	*faultCluster
	start time.Time
	// lead is 0 on one machine, which acts at once. Otherwise actions wait in pending for their time.
	lead    time.Duration
	pending chan faultStep
	// steps is ordered by time, and stepTime is that of the current one.
	steps    []faultStep
	stepTime time.Duration
	readings *readings
}

type faultStep struct {
	at     time.Duration
	action func() error
}

type nodeStatuses map[link.NodeID]fault.NodeStatus

// readings is the state of the nodes and clients that the steps of one time see.
type readings struct {
	At          time.Duration      `json:"at"`
	Nodes       nodeStatuses       `json:"nodes"`
	Attachments []actor.Attachment `json:"attachments"`
}

// runFaults injects the plan's faults until ctx ends.
func (c *coordinator) runFaults(ctx context.Context, start time.Time) (records []fault.Record, err error) {
	group, ctx := errgroup.WithContext(ctx)
	f := &faultShare{
		faultCluster: &faultCluster{coordinator: c, ctx: ctx, posted: make(chan func() error)},
		start:        start,
	}
	if len(c.layout.machines) > 1 {
		f.lead, f.pending = decisionLead, make(chan faultStep, maxPendingActionCount)
		group.Go(f.performPendingActions)
	}
	group.Go(func() (err error) {
		records, err = f.runInjector()
		return err
	})
	err = group.Wait()
	return records, err
}

func (f *faultShare) runInjector() ([]fault.Record, error) {
	injector := fault.Start(f.plan, fault.Layout{
		Topology: f.cluster.GetTopology(), Shards: f.cluster.Floor.Shards, Routes: f.routes, SkipsMissingTargets: f.lead > 0,
	}, f)
	for {
		var timeout <-chan time.Time
		if len(f.steps) > 0 {
			timeout = time.After(time.Until(f.start.Add(f.steps[0].at - f.lead)))
		}
		var err error
		select {
		case <-f.ctx.Done():
			return injector.Finish()
		case trigger := <-f.triggers:
			injector.HandleTrigger(trigger.FaultIndex, trigger.At)
		case action := <-f.posted:
			err = action()
		case <-timeout:
			step := f.steps[0]
			f.steps, f.stepTime = f.steps[1:], step.at
			err = step.action()
		}
		if err != nil && f.ctx.Err() == nil {
			return nil, err
		}
	}
}

func (f *faultShare) performPendingActions() error {
	for {
		select {
		case <-f.ctx.Done():
			return nil
		case step := <-f.pending:
			if time.Since(f.start) < step.at && !sleepUntil(f.ctx, f.start.Add(step.at)) {
				return nil
			}
			// A machine without clients may itself be the target of an external fault.
			if !f.ExternalFaults || len(f.generators) > 0 {
				f.processes.Health.MaxFaultLag = max(f.processes.Health.MaxFaultLag, time.Since(f.start)-step.at)
			}
			if err := step.action(); err != nil {
				return fmt.Errorf("fault at %v: %w", step.at, err)
			}
		}
	}
}

// GetTime does not depend on a clock if there are several machines.
func (f *faultShare) GetTime() time.Duration {
	if f.lead > 0 {
		return f.stepTime
	}
	return time.Since(f.start)
}

func (f *faultShare) Schedule(at time.Duration, action func() error) {
	index := slices.IndexFunc(f.steps, func(step faultStep) bool { return step.at > at })
	if index < 0 {
		index = len(f.steps)
	}
	f.steps = slices.Insert(f.steps, index, faultStep{at, action})
}

// getReadings returns nothing if the run ends first.
func (f *faultShare) getReadings() *readings {
	if f.readings != nil && f.readings.At == f.stepTime {
		return f.readings
	}
	r := round{
		name:         fmt.Sprint("readings-", f.stepTime.Nanoseconds()),
		machineCount: len(f.layout.machines),
		deadline:     time.Now().Add(readingTimeout),
	}
	own := &readings{At: f.stepTime, Nodes: nodeStatuses{}, Attachments: f.faultCluster.GetAttachments()}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range f.owned.GetOwnNodes() {
		if !f.layout.stoppedNodes[node.ID] {
			group.Go(func() {
				if status, err := f.faultCluster.ReadNode(node.ID); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					own.Nodes[node.ID] = status
				}
			})
		}
	}
	group.Wait()
	var err error
	f.readings, err = combineValues(f.ctx, f.exchange, r, own, func(all []*readings) (*readings, error) {
		if f.lead == 0 {
			return own, nil
		}
		return mergeReadings(f.readings, all), nil
	})
	if err != nil {
		f.readings = &readings{At: f.stepTime}
	}
	return f.readings
}

// mergeReadings combines the machines' readings of one time. A node whose machine was too slow to answer keeps its reading in previous,
// which may be nil.
func mergeReadings(previous *readings, all []*readings) *readings {
	merged := &readings{At: all[0].At, Nodes: nodeStatuses{}}
	if previous != nil {
		maps.Copy(merged.Nodes, previous.Nodes)
	}
	for _, r := range all {
		maps.Copy(merged.Nodes, r.Nodes)
		merged.Attachments = append(merged.Attachments, r.Attachments...)
	}
	return merged
}

var errNoReading = errors.New("the node did not report its status")

func (f *faultShare) ReadNode(id link.NodeID) (fault.NodeStatus, error) {
	if status, found := f.getReadings().Nodes[id]; found {
		return status, nil
	}
	return fault.NodeStatus{}, errNoReading
}

func (f *faultShare) GetAttachments() []actor.Attachment {
	return slices.Clone(f.getReadings().Attachments)
}

// performAction performs action at the time of the current step.
func (f *faultShare) performAction(action func() error) error {
	if f.lead == 0 {
		return action()
	}
	select {
	case f.pending <- faultStep{f.stepTime, action}:
	case <-f.ctx.Done():
	}
	return nil
}

// injectIf performs action unless it concerns only other machines, or the faults come from outside.
func (f *faultShare) injectIf(concernsMachine bool, action func() error) error {
	if !concernsMachine || f.ExternalFaults {
		return nil
	}
	return f.performAction(action)
}

func (f *faultShare) AnnounceFault(announced *actor.Fault) error {
	return f.performAction(func() error { return f.faultCluster.AnnounceFault(announced) })
}

func (f *faultShare) KillNode(id link.NodeID) error {
	f.layout.stoppedNodes[id] = true
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.KillNode(id) })
}

func (f *faultShare) SetPaused(id link.NodeID, isPaused bool) error {
	f.layout.stoppedNodes[id] = isPaused
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.SetPaused(id, isPaused) })
}

func (f *faultShare) CrashNode(id link.NodeID) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.CrashNode(id) })
}

// DrainNode takes the latest time of the exit if there are several machines, because only one sees the real one.
func (f *faultShare) DrainNode(id link.NodeID, handleExit func() error) {
	if f.lead == 0 {
		f.faultCluster.DrainNode(id, handleExit)
		return
	}
	_ = f.injectIf(f.isOwnNode(id), func() error { f.faultCluster.DrainNode(id, func() error { return nil }); return nil })
	f.Schedule(f.stepTime+fault.DrainTimeout+exitAllowance, handleExit)
}

func (f *faultShare) StartNode(id link.NodeID) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.StartNode(id) })
}

// SetPath concerns both machines, because a connection passes the proxy of the one that dialed.
func (f *faultShare) SetPath(from, to link.NodeID, params netem.Params) {
	_ = f.injectIf(f.isOwnNode(from) || f.isOwnNode(to), func() error { f.faultCluster.SetPath(from, to, params); return nil })
}

func (f *faultShare) SetClientLoss(id link.NodeID, outboundLoss, inboundLoss float64) error {
	return f.injectIf(true, func() error { return f.faultCluster.SetClientLoss(id, outboundLoss, inboundLoss) })
}

func (f *faultShare) CopyDisk(id link.NodeID, faultIndex int) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.CopyDisk(id, faultIndex) })
}

func (f *faultShare) DamageDisk(id link.NodeID, damage scenario.DiskDamage, faultIndex int) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.DamageDisk(id, damage, faultIndex) })
}

func (f *faultShare) SetDiskLatency(id link.NodeID, latency time.Duration) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.SetDiskLatency(id, latency) })
}

func (f *faultShare) SetDiskFull(id link.NodeID, isFull bool) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.faultCluster.SetDiskFull(id, isFull) })
}
