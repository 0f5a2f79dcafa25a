package sim_test

import (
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

// missesLimit is stricter than a verdict: an insufficient row must meet its limit too.
func missesLimit(c check.Check) bool {
	return c.HasFailed() || c.Enforced && !c.Passed && c.SampleCount > 0
}

func describeMiss(c check.Check) string {
	return fmt.Sprintf("%s %s (%s) = %v, expected %s %v. %s", c.Target, c.Metric, c.Scope, c.Value, c.Comparison, c.Limit, c.Note)
}

// listSuiteMisses runs every seed of the suite of seeded, and returns the rows for which isMiss holds. Safety rows and limits without a
// share are judged in every run, and the other rows on the pool of all runs.
func listSuiteMisses(t *testing.T, seeded scenario.Scenario, isMiss func(check.Check) bool) (misses []string) {
	t.Helper()
	firstSeed, pooled := seeded.Seed, actor.Result{Summary: new(check.Summary)}
	var checks []check.Check
	for runIndex := range uint64(suiteSeedCount) {
		seeded.Seed = firstSeed + runIndex
		plan := scenario.Expand(&seeded)
		result := runPlan(t, plan, sim.Options{})
		checks = result.Evaluate(plan)
		for _, c := range checks {
			// A file's minimum of stage changes describes the plan of its own seed.
			isOwnSeedOnly := c.Metric == "promotions" || c.Metric == "demotions"
			if isMiss(c) && (c.PerRun || c.Safety) && (runIndex == 0 || !isOwnSeedOnly) {
				misses = append(misses, fmt.Sprintf("seed %d: %s", seeded.Seed, describeMiss(c)))
			}
		}
		pooled.AddRun(result.Result, seeded.Seed)
	}
	for _, c := range pooled.EvaluateSuite(&seeded) {
		// A suite fails every empty row, but a test's few viewers need not draw each pair of links.
		isEmptyByChance := c.SampleCount == 0 && c.Link != "" && !lacksMetric(checks, c.Metric)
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

// expectSuitePasses judges the whole suite of loaded, whatever the outcome of its first seed.
func expectSuitePasses(t *testing.T, loaded *scenario.Scenario, isMiss func(check.Check) bool) {
	t.Helper()
	for _, miss := range listSuiteMisses(t, *loaded, isMiss) {
		t.Error(miss)
	}
}

func expectRunPasses(t *testing.T, plan *scenario.Plan, result *sim.Result, isMiss func(check.Check) bool) {
	t.Helper()
	for _, c := range result.Evaluate(plan) {
		if isMiss(c) {
			t.Error(describeMiss(c))
		}
	}
}

// expectChecksPass holds every row of one run to its limit.
func expectChecksPass(t *testing.T, plan *scenario.Plan, result *sim.Result) {
	t.Helper()
	expectRunPasses(t, plan, result, missesLimit)
}

// expectVerdictsPass lets the verdicts of one run decide, as in a benchmark, because a few lossy viewers are too small a sample to hold
// to a limit.
func expectVerdictsPass(t *testing.T, plan *scenario.Plan, result *sim.Result) {
	t.Helper()
	expectRunPasses(t, plan, result, check.Check.HasFailed)
}

func TestSuiteJudgesSharesOnThePoolAndOtherLimitsInEachRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		limits            map[string]float64
		expectedMissCount int
	}{
		// The joins dominate the bytes of so short a run, so neither case leaves that row at its default limit.
		"share":         {map[string]float64{"audience_delay_p99": 1, "bytes_per_media_byte": 1.35}, 1},
		"share and run": {map[string]float64{"audience_delay_p99": 1, "bytes_per_media_byte": 1}, 1 + suiteSeedCount},
	} {
		loaded := loadPlan(t, "testdata/two-viewers.yaml").Scenario
		loaded.Checks.Limits = test.limits
		if misses := listSuiteMisses(t, *loaded, missesLimit); len(misses) != test.expectedMissCount {
			t.Errorf("%s: misses = %q, expected %d", name, misses, test.expectedMissCount)
		}
	}
}
