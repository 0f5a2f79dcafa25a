package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestSurgeRowsCountTheHandshakesOfEachCohort(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/surge-rows.yaml")
	checks := runPlan(t, plan, sim.Options{}).Evaluate(plan)
	for _, test := range []struct {
		metric, window string
		expected       float64
	}{
		{"handshakes_per_viewer", "joins: affected", 2},
		{"dials_per_viewer", "joins: affected", 2},
		{"handshakes_per_viewer", "joins: bystanders", 0},
		{"handshakes_per_viewer", "steady: affected", 0},
		{"other_class_teacher_audio_on_time", "joins: bystanders", 100},
	} {
		index := slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == test.metric && c.Window == test.window })
		if index < 0 {
			t.Errorf("%s has no row for the window %q", test.metric, test.window)
		} else if value := checks[index].Value; value != test.expected {
			t.Errorf("%s in the window %q is %v, expected %v", test.metric, test.window, value, test.expected)
		}
	}
}
