package sim_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// suiteSeedCount consecutive seeds, from a scenario's own, form its suite.
const suiteSeedCount = 8

var runsWholeSuites = flag.Bool("whole-suites", false, "run every seed of a scenario's suite, even if the first meets all limits")

// missesLimit is stricter than a verdict: an insufficient row must meet its limit too.
func missesLimit(c check.Check) bool {
	return c.HasFailed() || c.Enforced && !c.Passed && c.SampleCount > 0
}

func describeMiss(c check.Check) string {
	return fmt.Sprintf("%s %s (%s) = %v, expected %s %v. %s", c.Target, c.Metric, c.Scope, c.Value, c.Comparison, c.Limit, c.Note)
}

// listSuiteMisses returns the rows of plan's suite for which isMiss holds. result is the run of its first seed. Safety rows and limits
// without a share are judged in every run, and the other rows on the pool of all runs. A whole suite for each scenario would take
// too long, so the later seeds run only if the first misses a row of the second kind.
func listSuiteMisses(t *testing.T, plan *scenario.Plan, result *sim.Result, isMiss func(check.Check) bool) (misses []string) {
	t.Helper()
	seeded, pooled := *plan.Scenario, actor.Result{Summary: new(check.Summary)}
	for runIndex := range suiteSeedCount {
		if runIndex > 0 {
			seeded.Seed++
			plan = scenario.Expand(&seeded)
			result = runPlan(t, plan, sim.Options{})
		}
		needsPool := runIndex > 0 || *runsWholeSuites
		for _, c := range result.Evaluate(plan) {
			switch {
			case !isMiss(c):
			case (c.Metric == "promotions" || c.Metric == "demotions") && runIndex > 0:
				// A file's minimum of stage changes describes the plan of its own seed.
			case c.PerRun || c.Safety:
				misses = append(misses, fmt.Sprintf("seed %d: %s", seeded.Seed, describeMiss(c)))
			default:
				needsPool = true
			}
		}
		if !needsPool {
			return misses
		}
		pooled.AddRun(result.Result, seeded.Seed)
	}
	for _, c := range pooled.EvaluateSuite(&seeded) {
		// A suite fails every empty row, but a test's few viewers need not draw each pair of links.
		isEmptyByChance := c.SampleCount == 0 && c.Link != "" && !lacksMetric(result.Evaluate(plan), c.Metric)
		if isMiss(c) && !c.PerRun && !isEmptyByChance {
			misses = append(misses, fmt.Sprintf("pool of %d seeds: %s", suiteSeedCount, describeMiss(c)))
		}
	}
	return misses
}

// lacksMetric reports whether a run has failed because metric has no samples.
func lacksMetric(checks []check.Check, metric string) bool {
	return slices.ContainsFunc(checks, func(c check.Check) bool { return c.Metric == metric && c.SampleCount == 0 && c.HasFailed() })
}

// expectChecksPass holds every row of plan's suite to its limit.
func expectChecksPass(t *testing.T, plan *scenario.Plan, result *sim.Result) {
	t.Helper()
	for _, miss := range listSuiteMisses(t, plan, result, missesLimit) {
		t.Error(miss)
	}
}

// expectVerdictsPass lets the verdicts of plan's suite decide, as in a benchmark, because a few lossy viewers are too small a sample
// to hold to a limit.
func expectVerdictsPass(t *testing.T, plan *scenario.Plan, result *sim.Result) {
	t.Helper()
	for _, miss := range listSuiteMisses(t, plan, result, check.Check.HasFailed) {
		t.Error(miss)
	}
}

func TestSuiteJudgesSharesOnThePoolAndOtherLimitsInEachRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		limits            map[string]float64
		expectedMissCount int
	}{
		"share":         {map[string]float64{"audience_delay_p99": 1}, 1},
		"share and run": {map[string]float64{"audience_delay_p99": 1, "bytes_per_media_byte": 1}, 1 + suiteSeedCount},
	} {
		loaded := loadPlan(t, "testdata/two-viewers.yaml").Scenario
		loaded.Checks.Limits = test.limits
		plan := scenario.Expand(loaded)
		if misses := listSuiteMisses(t, plan, runPlan(t, plan, sim.Options{}), missesLimit); len(misses) != test.expectedMissCount {
			t.Errorf("%s: misses = %q, expected %d", name, misses, test.expectedMissCount)
		}
	}
}
