package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/sim"
	"zuhra.academy/classroom/internal/membership"
)

func TestMembersChurnAndViewersMoveWithoutLosingAudio(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/member-churn.yaml")
	result := runPlan(t, plan, sim.Options{})
	checks := result.Evaluate(plan)
	for _, c := range checks {
		if c.Enforced && c.HasFailed() || c.Metric == "teacher_audio_on_time" && c.Value < 100 {
			t.Errorf("%+v", c)
		}
	}
	if !slices.ContainsFunc(checks, func(c check.Check) bool { return c.Metric == "handshakes_per_viewer" && c.Value > 0 }) {
		t.Error("no viewer connected to another relay")
	}
	for status := membership.StatusActive; status <= membership.StatusRevoked; status++ {
		if result.MemberCounts[status] == 0 {
			t.Errorf("member counts = %v, expected some with the status %s", result.MemberCounts, status)
		}
	}
}
