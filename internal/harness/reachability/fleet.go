package reachability

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// enrollmentDuration is T23's limit for an added relay to serve.
const enrollmentDuration = 10 * time.Second

// AddFleet records the steps of a driver that enrolls relays. No fault can name those relays.
func (g *Graph) AddFleet(steps []scenario.FleetStep) { g.fleet = steps }

// hasEnrolledPath reports whether one enrolled relay served from start to end, and no fault hit one of cores meanwhile.
func (g *Graph) hasEnrolledPath(cores link.Cores, start, end time.Duration) bool {
	// A step stops the newest relays first, so the oldest one lasts until a step leaves none.
	enrolledAt := Never
	for _, step := range g.fleet {
		switch {
		case step.At > end:
		case step.RelaysPerRegion == 0:
			enrolledAt = Never
		default:
			enrolledAt = min(enrolledAt, step.At)
		}
	}
	return enrolledAt <= start-enrollmentDuration && slices.ContainsFunc(cores.GetNodes(), func(core link.NodeID) bool {
		return !slices.ContainsFunc(g.outages, func(o Outage) bool {
			return o.End > start && o.Start <= end && slices.Contains(o.Nodes, core)
		})
	})
}
