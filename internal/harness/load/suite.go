package load

import (
	"cmp"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// Suite is the report of one scenario on several seeds.
type Suite struct {
	// Passed is that of Pooled.
	Passed bool      `json:"passed"`
	Runs   []*Report `json:"runs"`
	// Pooled evaluates the samples of all runs together. It also holds each failed row that decides in every run.
	Pooled *Report `json:"pooled"`

	scenario *scenario.Scenario
	result   actor.Result
	// runFailures holds those rows, and the runs that ended in an error.
	runFailures []check.Check
}

// NewSuite returns a suite of s without runs.
func NewSuite(s *scenario.Scenario) *Suite {
	return &Suite{scenario: s, result: actor.Result{Summary: new(check.Summary)}}
}

// PoolRuns returns Suite.Pooled of runs, which were runs of s.
func PoolRuns(s *scenario.Scenario, runs []*Report) *Report {
	suite := NewSuite(s)
	for _, run := range runs {
		// The copy releases the samples, so that the run can be in several pools.
		suite.AddRun(new(*run))
	}
	suite.Finish()
	return suite.Pooled
}

// AddRun pools the samples of report, and returns a line about the rows that it decides by itself.
func (s *Suite) AddRun(report *Report) string {
	s.result.AddRun(report.result, report.Seed)
	s.Runs, report.result = append(s.Runs, report), nil
	failedCount := 0
	for _, c := range report.Checks {
		if c.HasFailed() && c.PerRun {
			c.Worst.Seed, c.Scope = report.Seed, fmt.Sprintf("%s, seed %d", c.Scope, report.Seed)
			s.runFailures = append(s.runFailures, c)
			failedCount++
		}
	}
	return fmt.Sprintf("seed %d: %d failed rows of those that decide in every run", report.Seed, failedCount)
}

// AddError fails the suite for a run that gave no report.
func (s *Suite) AddError(seed uint64, err error) {
	failure := newUpperBoundCheck("cluster", "run_error", "", 1, 0)
	failure.Scope, failure.Note, failure.Safety = fmt.Sprint("seed ", seed), fmt.Sprintf("%.100q", err), true
	failure.Worst.Seed = seed
	s.runFailures = append(s.runFailures, failure)
}

// Finish sets Pooled and Passed.
func (s *Suite) Finish() {
	slices.SortFunc(s.Runs, func(a, b *Report) int { return cmp.Compare(a.Seed, b.Seed) })
	slices.SortStableFunc(s.runFailures, func(a, b check.Check) int { return cmp.Compare(a.Worst.Seed, b.Worst.Seed) })
	pooled := s.result.EvaluateSuite(s.scenario)
	checks := slices.Concat(pooled, s.listRunFailures(pooled), s.listHighestRatios())
	s.Pooled = newReport(s.scenario, checks, s.result.Counters, nil)
	s.Pooled.Scenario = fmt.Sprintf("%s pooled over %d seeds", s.scenario.Name, len(s.Runs))
	s.Pooled.Series, s.Passed = s.result.Summary.GetSeries(), s.Pooled.Passed
	s.Pooled.LightViewers = s.result.Summary.CompareLightViewers()
	// The samples of a late run stay in the pool, where they can only worsen a figure.
	var pooledProcesses ProcessReport
	for _, run := range s.Runs {
		if run.Processes != nil {
			pooledProcesses.Health.add(run.Processes.Health)
		}
	}
	s.Pooled.Inconclusive = !s.Passed && !s.Pooled.Void && pooledProcesses.wasLate() &&
		!slices.ContainsFunc(checks, isSafetyFailure) && !slices.ContainsFunc(s.Runs, (*Report).hasFailedOnTime)
}

// listRunFailures returns each row that failed in some run, for its first seed. It leaves out a count or a maximum
// that fails in pooled, where it names the worst seed.
func (s *Suite) listRunFailures(pooled []check.Check) (failures []check.Check) {
	var seedCounts []int
	for _, failure := range s.runFailures {
		isRepeated := func(c check.Check) bool { return c.HasFailed() && isSameRow(&c, &failure) }
		if index := slices.IndexFunc(failures, isRepeated); index >= 0 {
			seedCounts[index]++
		} else if !slices.ContainsFunc(pooled, isRepeated) {
			failures, seedCounts = append(failures, failure), append(seedCounts, 1)
		}
	}
	for index, count := range seedCounts {
		if count > 1 {
			failures[index].Scope += fmt.Sprintf(" and %d more", count-1)
		}
	}
	return failures
}

// listHighestRatios reports, of each ratio that only its pool decides, the highest run if that exceeds the limit.
func (s *Suite) listHighestRatios() (highest []check.Check) {
	for _, run := range s.Runs {
		for _, c := range run.Checks {
			if !c.HasFailed() || c.PerRun || c.Unit != "x" {
				continue
			}
			c.Enforced, c.Worst.Seed, c.Scope = false, run.Seed, fmt.Sprintf("%s, seed %d", c.Scope, run.Seed)
			c.Metric = "highest_" + c.Metric
			if index := slices.IndexFunc(highest, func(other check.Check) bool { return isSameRow(&c, &other) }); index < 0 {
				highest = append(highest, c)
			} else if c.Value > highest[index].Value {
				highest[index] = c
			}
		}
	}
	return highest
}

// hasFailedOnTime reports whether the run failed a row that decides in every run, with a generator that kept up.
func (r *Report) hasFailedOnTime() bool {
	return !r.Processes.wasLate() && slices.ContainsFunc(r.Checks, func(c check.Check) bool { return c.HasFailed() && c.PerRun })
}

func isSameRow(a, b *check.Check) bool {
	return a.Metric == b.Metric && a.Class == b.Class && a.Link == b.Link && a.SpeakerLink == b.SpeakerLink && a.Window == b.Window
}
