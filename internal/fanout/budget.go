package fanout

import (
	"maps"
	"time"

	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// A person's connections share this percentage of a worker's CPU.
	studentCPUPercent, moderatorCPUPercent, teacherCPUPercent = 3, 5, 20
	// restartCost estimates the CPU time of a new subscription, page request or slide request. Each scans the buffer and the queues.
	restartCost = 200 * time.Microsecond
	// budgetSweepInterval is the least time between two searches for budgets to discard.
	budgetSweepInterval = 10 * time.Second
)

// idleBudgets keeps the budgets of the people without a connection until they have refilled, so that reconnecting gains nothing.
type idleBudgets struct {
	byPerson map[presence.Person]*stream.WorkBudget
	sweepAt  timeline.Instant
}

// findBudget returns the budget for a new connection of person.
func (s *Server) findBudget(person presence.Person) *stream.WorkBudget {
	if others := s.people[person]; len(others) > 0 {
		return others[0].Session.Budget
	}
	if budget := s.idleBudgets.byPerson[person]; budget != nil {
		return budget
	}
	switch person.Role {
	case link.RoleTeacher:
		return &stream.WorkBudget{CPUPercent: teacherCPUPercent}
	case link.RoleModerator, link.RoleTablet:
		return &stream.WorkBudget{CPUPercent: moderatorCPUPercent}
	default:
		return &stream.WorkBudget{CPUPercent: studentCPUPercent}
	}
}

// retainBudget follows the close of subscriber's connection.
func (b *idleBudgets) retainBudget(now timeline.Instant, subscriber *Subscriber) {
	if now >= b.sweepAt {
		b.sweepAt = now.Add(budgetSweepInterval)
		maps.DeleteFunc(b.byPerson, func(_ presence.Person, budget *stream.WorkBudget) bool { return budget.IsFull(now) })
	}
	if budget := subscriber.Session.Budget; budget != nil && !budget.IsFull(now) {
		b.byPerson[presence.GetPerson(&subscriber.Identity)] = budget
	}
}
