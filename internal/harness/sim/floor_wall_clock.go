package sim

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// newFloorWallClock returns replica.Config.ObserveConditions of the floor node n. It is nil unless the plan has both a quiz and a
// forward clock step, because no other check depends on the times of log entries.
func (c *cluster) newFloorWallClock(n *node) func() floor.Conditions {
	hasQuiz := slices.ContainsFunc(c.plan.Scenario.Classes, func(class scenario.Class) bool { return len(class.Quizzes) > 0 })
	if !hasQuiz || !slices.ContainsFunc(c.plan.Faults, func(fault scenario.Fault) bool { return fault.Step > 0 }) {
		return nil
	}
	return func() floor.Conditions {
		elapsed := c.kernel.GetTime() + n.wallClockOffset + n.forwardStepSum
		return floor.Conditions{UnixSeconds: uint32(time.Unix(startUnixSeconds, 0).Add(elapsed).Unix())}
	}
}
