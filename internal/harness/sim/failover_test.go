package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// failoverViewerCounts scales the committed failover scenarios down.
var failoverViewerCounts = map[string]int{
	"recording":  16,
	"relay-loss": 33, "cold-reconnect": 33, "rolling-restart": 16, "node-faults": 14, "core-replacement": 10, "region-isolation": 12,
}

// One lossy viewer is too small a sample to hold to a limit, so the verdicts decide, as in a benchmark.
func TestFailoverScenarios(t *testing.T) {
	t.Parallel()
	for name, viewerCount := range failoverViewerCounts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := scenario.Expand(loadPlan(t, "../../../scenarios/"+name+".yaml").Scenario.WithViewerCount(viewerCount))
			expectVerdictsPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}

func TestFailoverScenariosOnCleanLinks(t *testing.T) {
	t.Parallel()
	for name, viewerCount := range failoverViewerCounts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded := loadPlan(t, "../../../scenarios/"+name+".yaml").Scenario.WithViewerCount(viewerCount)
			loaded.Links = map[string]float64{"clean": 1}
			plan := scenario.Expand(loaded)
			expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}

func TestClassResumesOnOtherCoresAfterLosingAllOfItsOwn(t *testing.T) {
	t.Parallel()
	expectSuitePasses(t, loadPlan(t, "testdata/all-cores-lost.yaml").Scenario, missesLimit)
}

func TestVideoIsReroutedAroundAPartition(t *testing.T) {
	t.Parallel()
	expectSuitePasses(t, loadPlan(t, "testdata/reroute.yaml").Scenario, missesLimit)
}

func TestViewersMoveDownAtOnceWhenTheTeacherDropsALayer(t *testing.T) {
	t.Parallel()
	expectSuitePasses(t, loadPlan(t, "testdata/teacher-drops-layer.yaml").Scenario, missesLimit)
}

func TestRandomNodeFaults(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string][]uint64{"random-node-faults": {1, 2, 16, 35, 91}, "paused-teacher": {6, 38, 39}} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				loaded := loadPlan(t, "testdata/"+name+".yaml").Scenario
				loaded.Seed = seed
				plan := scenario.Expand(loaded)
				expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
			})
		}
	}
}

func TestNarrowLinksHearTheSpeakersThroughTheirRelaysDeath(t *testing.T) {
	t.Parallel()
	expectSuitePasses(t, loadPlan(t, "testdata/narrow-links-lose-their-relay.yaml").Scenario, missesLimit)
}

func TestViewersFindARelayThatTheirJoinDidNotList(t *testing.T) {
	t.Parallel()
	const maxSilence = 3 * time.Second
	plan := loadPlan(t, "testdata/regressions/only-an-unlisted-relay-lives.yaml")
	checks := runPlan(t, plan, sim.Options{}).Evaluate(plan)
	c := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "path_recovery_violations" })]
	if c.SampleCount != 8 || c.Worst.Duration > maxSilence {
		t.Errorf("%d viewers had a path, and one heard nothing for %v, expected 8 and at most %v",
			c.SampleCount, c.Worst.Duration, maxSilence)
	}
}

func TestHandsAreAnsweredInTimeThroughTheirRelaysDeath(t *testing.T) {
	t.Parallel()
	expectSuitePasses(t, loadPlan(t, "testdata/relay-death-in-storm.yaml").Scenario, missesLimit)
}
