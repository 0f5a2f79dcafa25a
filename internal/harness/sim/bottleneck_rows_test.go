package sim_test

import (
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// The rows must tell a line that carries the class from one that cannot even carry its audio, whatever the servers do.
func TestBottleneckRowsFollowTheCap(t *testing.T) {
	t.Parallel()
	const template = `
duration: 16s
cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 1}
link_classes: {school: {}}
links: {school: 1, clean: 1}
bottlenecks: [{name: line, %s, at: 4s, cap_per_student: %d}]
classes: [{viewers: 8, joins: [{at: 1s, over: 1s, share: 1}], stage: {interval: 0s}}]
checks: {enforce: [{target: T27}]}
`
	for _, test := range []struct {
		place         string
		capPerStudent int
		// elsewherePasses is the expected verdict of T1 for the link class "clean".
		passes, elsewherePasses bool
	}{
		{"links: [school]", 10_000_000, true, true},
		{"links: [school]", 500, false, true},
		{"node: relay-1", 500, false, false},
	} {
		loaded, err := scenario.Parse(fmt.Appendf(nil, template, test.place, test.capPerStudent))
		if err != nil {
			t.Fatal(err)
		}
		plan, verdicts := scenario.Expand(loaded), map[string]bool{}
		for _, c := range runPlan(t, plan, sim.Options{}).Evaluate(plan) {
			if c.Target == check.BottleneckTarget && c.Enforced || c.Metric == "teacher_audio_on_time" && c.Link == "clean" {
				verdicts[c.Metric] = c.Passed && c.SampleCount > 0 && !c.HasFailed() && (c.Unit != "%" || c.Value >= c.Limit)
			}
		}
		if len(verdicts) != 3 || verdicts["bottleneck_audio_on_time"] != test.passes || verdicts["offered_load"] != test.passes ||
			verdicts["teacher_audio_on_time"] != test.elsewherePasses {
			t.Errorf("%+v: the verdicts are %v", test, verdicts)
		}
	}
}
