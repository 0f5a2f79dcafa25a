package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestGrayFailuresMeetT29(t *testing.T) {
	t.Parallel()
	const setup = "duration: 22s\nlinks: {clean: 1}\nchecks: {enforce: [{target: T29}]}\n" +
		"cluster: {regions: [west, east, north], round_trip: 40ms, cores: 3, relays_per_region: 3}\n" +
		"classes: [{viewers: 18, region: west, joins: [{at: 1s, over: 2s, share: 1}], stage: {start: 4s, interval: 3s, stay: 5s}}]\n"
	for metric, fault := range map[string]string{
		"viewers_off_lossy_relay": "action: impair, cut: all, link: {loss: 0.2}, target: {role: relay, select: busiest}",
		"narrow_link_freeze_max": "action: impair, link: {cap: 1500000, queue: 100ms}, " +
			"target: {region: west, select: all}, peers: {region: east}",
		"repeated_teacher_failovers": "action: stall, stall: 50ms..400ms, period: 1s, target: {select: all}",
	} {
		t.Run(metric, func(t *testing.T) {
			t.Parallel()
			loaded, err := scenario.Parse([]byte(setup + "faults: [{at: 9s, duration: 12s, " + fault + "}]"))
			if err != nil {
				t.Fatal(err)
			}
			plan := scenario.Expand(loaded)
			rows := slices.DeleteFunc(runPlan(t, plan, sim.Options{}).Evaluate(plan), func(c check.Check) bool {
				return c.Metric != metric || c.SampleCount == 0
			})
			if len(rows) == 0 || slices.ContainsFunc(rows, func(c check.Check) bool { return !c.Passed }) {
				t.Errorf("rows = %+v, expected samples within the limit", rows)
			}
		})
	}
}
