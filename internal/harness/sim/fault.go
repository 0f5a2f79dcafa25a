package sim

import (
	"errors"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const drainPollInterval = 20 * time.Millisecond

// faultCluster is the fault.Cluster view of a simulation.
type faultCluster struct{ *simulation }

func (s *simulation) startFaults() *fault.Injector {
	injector := fault.Start(s.plan, fault.Layout{
		Topology: s.cluster.topology, Shards: s.cluster.floor.Shards, Routes: s.routes, LocalDelay: kernel.LocalDelay, IsSimulated: true,
	}, faultCluster{s})
	s.group.ObserveTriggers(injector.HandleTrigger)
	return injector
}

func (c faultCluster) getNode(id link.NodeID) *node { return c.cluster.nodes[id-1] }

func (c faultCluster) GetTime() time.Duration { return c.kernel.GetTime() }

func (c faultCluster) Schedule(at time.Duration, action func() error) {
	c.kernel.Schedule(at, func() { c.err = errors.Join(c.err, action()) })
}

func (c faultCluster) ReadNode(id link.NodeID) (fault.NodeStatus, error) {
	n := c.getNode(id)
	status := fault.NodeStatus{ViewerCount: n.getViewerCount()}
	if n.replica != nil {
		for _, group := range n.replica.GetStatus() {
			if group.IsLeader {
				status.LedShards = append(status.LedShards, int(group.Group))
			}
		}
	}
	return status, nil
}

func (c faultCluster) GetAttachments() []actor.Attachment {
	return c.group.GetAttachments(kernel.Origin.Add(c.GetTime()))
}

func (c faultCluster) AnnounceFault(f *actor.Fault) error {
	c.writeLog("fault %s: nodes %v", f.Name, f.Nodes)
	c.group.RecordFault(kernel.Origin.Add(c.GetTime()), f)
	return nil
}

func (c faultCluster) KillNode(id link.NodeID) error {
	c.getNode(id).process.Kill()
	return nil
}

func (c faultCluster) CrashNode(id link.NodeID) error { return c.KillNode(id) }

// drainer is a machine that hands its clients over before its process exits.
type drainer interface {
	StartDrain(now timeline.Instant)
	IsDrained() bool
}

func (c faultCluster) DrainNode(id link.NodeID, handleExit func() error) {
	n, deadline := c.getNode(id), c.GetTime()+fault.DrainTimeout
	var drainers []drainer
	for _, host := range n.process.GetHosts() {
		if machine, canDrain := host.GetMachine().(drainer); canDrain {
			host.Call(machine.StartDrain)
			drainers = append(drainers, machine)
		}
	}
	n.isDraining = true
	var pollMachines func() error
	pollMachines = func() error {
		if c.GetTime() < deadline && slices.ContainsFunc(drainers, func(d drainer) bool { return !d.IsDrained() }) {
			c.Schedule(c.GetTime()+drainPollInterval, pollMachines)
			return nil
		}
		n.isDraining = false
		if n.disk != nil {
			n.disk.CompleteWrite()
		}
		n.process.Exit()
		return handleExit()
	}
	c.Schedule(c.GetTime(), pollMachines)
}

func (c faultCluster) StartNode(id link.NodeID) error { return c.cluster.startNode(c.getNode(id)) }

func (c faultCluster) SetPaused(id link.NodeID, isPaused bool) error {
	if process := c.getNode(id).process; isPaused {
		process.Pause()
	} else {
		process.Resume()
	}
	return nil
}

func (c faultCluster) SetPath(from, to link.NodeID, params netem.Params) {
	c.kernel.GetNodePath(from, to).SetParams(c.GetTime(), params)
	c.kernel.SetBlocked(c.getNode(from).process, c.getNode(to).process, params.Outage)
}

func (c faultCluster) SetClientLoss(id link.NodeID, outboundLoss, inboundLoss float64) error {
	c.getNode(id).process.SetClientLoss(outboundLoss, inboundLoss)
	return nil
}

func (c faultCluster) SetRegionCut(id link.NodeID, regionIndex int, isOutboundCut, isInboundCut bool) {
	c.getNode(id).process.SetRegionCut(regionIndex, isOutboundCut, isInboundCut)
}

func (c faultCluster) CopyDisk(id link.NodeID, faultIndex int) error {
	n := c.getNode(id)
	if n.diskCopies == nil {
		n.diskCopies = map[int]*kernel.Disk{}
	}
	n.diskCopies[faultIndex] = n.disk.TakeCopy()
	return nil
}

func (c faultCluster) DamageDisk(id link.NodeID, damage scenario.DiskDamage, faultIndex int) error {
	switch n := c.getNode(id); damage {
	case scenario.DiskPowerLoss:
		// The next start discards the write in progress.
	case scenario.DiskTornTail:
		n.disk.TearTail()
	case scenario.DiskCorrupt:
		n.disk.Corrupt()
	case scenario.DiskWiped:
		if n.recordings != nil {
			clear(n.recordings.objects)
		} else {
			n.disk.Wipe()
		}
	case scenario.DiskRestored:
		n.disk.RestoreCopy(n.diskCopies[faultIndex])
	default:
		n.disk.CompleteWrite()
	}
	return nil
}

func (c faultCluster) SetDiskLatency(id link.NodeID, latency time.Duration) error {
	c.getNode(id).disk.SetSyncLatency(max(latency, diskSyncLatency))
	return nil
}

func (c faultCluster) SetDiskFull(id link.NodeID, isFull bool) error {
	c.getNode(id).disk.SetFull(isFull)
	return nil
}

func (c faultCluster) StepClock(id link.NodeID, step time.Duration) error {
	if n := c.getNode(id); step > 0 {
		n.process.StepClock(step)
		n.forwardStepSum += step
	} else {
		n.wallClockOffset += step
	}
	return nil
}
