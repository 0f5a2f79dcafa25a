package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestSlowdownsDelayTheAnswersToStrokes(t *testing.T) {
	t.Parallel()
	measureAnswerDelay := func(fault string) float64 {
		loaded, err := scenario.Parse([]byte("duration: 8s\nlinks: {clean: 1}\n" +
			"classes: [{viewers: 2, joins: [{at: 1s, share: 1}], stage: {interval: 0s}}]\nfaults: [" + fault + "]"))
		if err != nil {
			t.Fatal(err)
		}
		plan := scenario.Expand(loaded)
		checks := runPlan(t, plan, sim.Options{}).Evaluate(plan)
		return checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "event_answer_p99" })].Value
	}
	usualDelay := measureAnswerDelay("")
	for _, fault := range []string{
		"{at: 3s, action: slow_cpu, share: 0.99, duration: 3s, target: {role: floor, select: all}}",
		"{at: 3s, action: slow_cpu, share: 0.99, duration: 3s, target: {role: core, select: all}}",
		"{at: 3s, action: stall, stall: 300ms, period: 1s, duration: 3s, target: {role: floor, select: all}}",
	} {
		if delay := measureAnswerDelay(fault); delay < usualDelay+100 {
			t.Errorf("%s: event_answer_p99 is %v ms, expected at least 100 ms more than %v", fault, delay, usualDelay)
		}
	}
}
