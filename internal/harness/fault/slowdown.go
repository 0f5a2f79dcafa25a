package fault

import (
	"errors"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// startSlowdown applies a slow_cpu or stall fault to n, and calls finish when it has ended.
func (in *Injector) startSlowdown(o *occurrence, n *node, finish func() error) error {
	now := in.cluster.GetTime()
	end := now + o.Duration.Min
	if o.Action == scenario.ActionStall {
		// Each node has its own phase, because the hosts of a cloud do not stall together.
		in.scheduleStall(o.Fault, n, now+scenario.DurationRange{Max: o.Period}.Draw(in.random), end)
		in.cluster.Schedule(end, finish)
		return nil
	}
	in.cluster.Schedule(end, func() error {
		index := slices.Index(n.cpuLosses, o.Share)
		n.cpuLosses = slices.Delete(n.cpuLosses, index, index+1)
		return errors.Join(in.applyCPULosses(n), finish())
	})
	n.cpuLosses = append(n.cpuLosses, o.Share)
	return in.applyCPULosses(n)
}

// applyCPULosses lets each of n's slow_cpu faults take its share of what the others leave.
func (in *Injector) applyCPULosses(n *node) error {
	share := 1.0
	for _, loss := range n.cpuLosses {
		share *= 1 - loss
	}
	return in.cluster.SetCPUShare(n.ID, share)
}

// scheduleStall freezes n at the time at, and again in each period of f until end. It skips a node that another fault has taken down.
func (in *Injector) scheduleStall(f *scenario.Fault, n *node, at, end time.Duration) {
	if at >= end {
		return
	}
	in.cluster.Schedule(at, func() error {
		in.scheduleStall(f, n, at+f.Period, end)
		if n.isDown || n.isStalled {
			return nil
		}
		in.cluster.Schedule(min(at+f.Stall.Draw(in.random), end), func() error { return in.endStalls([]*node{n}) })
		n.isStalled = true
		return in.cluster.SetPaused(n.ID, true)
	})
}

// endStalls resumes those of nodes that are stalled.
func (in *Injector) endStalls(nodes []*node) (err error) {
	for _, n := range nodes {
		if n.isStalled {
			n.isStalled = false
			err = errors.Join(err, in.cluster.SetPaused(n.ID, false))
		}
	}
	return err
}
