package sim

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// measureAttendanceErrors runs plan, and returns in ascending order how much longer each student of its first class
// attended according to the report than according to the plan.
func measureAttendanceErrors(t *testing.T, plan *scenario.Plan) (differences []time.Duration) {
	s := &simulation{plan: plan, kernel: kernel.NewAt(plan.Scenario.Seed, -bootDuration)}
	if _, err := s.runScenario(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.kernel.RunFor(attendance.VisitCheckpointInterval)
	attended := map[class.UserID]time.Duration{}
	g := s.cluster.findGateway("")
	for index, pageCount := uint32(0), uint32(1); index < pageCount; index++ {
		g.host.Call(func(now timeline.Instant) {
			g.directory.ReadAttendance(now, s.routes[0], index, func(page report.Page, _ error) {
				pageCount = page.PageCount
				for _, student := range page.Students {
					attended[student.User] = student.Attended
				}
			})
		})
		s.kernel.RunFor(time.Second)
	}
	for _, client := range plan.Clients {
		if client.Role == link.RoleStudent && client.ClassIndex == 0 {
			attended[client.User] -= client.LeaveAt - client.JoinAt
		}
	}
	for _, difference := range attended {
		differences = append(differences, difference)
	}
	slices.Sort(differences)
	return differences
}

func TestAttendanceMatchesThePlanThroughFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"random-node-faults", "every-interruption"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded, err := scenario.Load("testdata/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			// A join's handshake precedes its visit.
			differences := measureAttendanceErrors(t, scenario.Expand(loaded))
			if len(differences) != loaded.Classes[0].ViewerCount || differences[0] < -1500*time.Millisecond ||
				slices.Max(differences) > 500*time.Millisecond {
				t.Errorf("the report differs from the plan by %v, expected -1.5 s to 0.5 s for each student", differences)
			}
		})
	}
}
