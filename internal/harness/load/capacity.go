package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
)

const (
	// capacityResolution ends the search when all tried audiences between its bounds are within this ratio.
	capacityResolution = 1.05
	// minAudience is the smallest audience that the search tries.
	minAudience = 50
	// saturatedUtilization is the peak utilization from which a failure implies that larger audiences fail.
	saturatedUtilization = 0.9
	// Beyond the audiences that have been tried, the next one differs by a ratio between these.
	minStepRatio, maxStepRatio = 1.1, 2
	// maxDescribedCount bounds the failed checks that one line names.
	maxDescribedCount = 3
)

// Capacity is the result of FindCapacity.
type Capacity struct {
	// Best is the last run of the largest audience that passed, and Limit that of the next larger one. Either may be nil.
	Best  *Report `json:"best"`
	Limit *Report `json:"limit"`
	// Trials is sorted by audience.
	Trials []Trial `json:"trials"`
}

// Trial summarizes the runs of one audience.
type Trial struct {
	ViewerCount int      `json:"viewers"`
	Seeds       []uint64 `json:"seeds"`
	Passed      bool     `json:"passed"`
	Outcome     string   `json:"outcome"`
	// report is that of the last run.
	report *Report
}

// isUpperBound reports whether no larger audience can pass. A failure with idle CPU time proves no such
// thing: in a small audience, a few unlucky links decide a percentile.
func (t *Trial) isUpperBound() bool {
	return !t.Passed && (t.report.isLimitedByGenerator() || t.report.Processes.PeakUtilization >= saturatedUtilization)
}

// isSafetyViolation reports a wrong output, which no load explains. An event can be missing only because it is late.
func isSafetyViolation(c check.Check) bool {
	isSafety := c.Target == "T9" || c.Target == "T10" && c.Metric != "lost_events" && c.Metric != "overdue_events" ||
		slices.Contains([]string{"corrupt_frames", "broken_references", "doubled_frames", "own_voice_frames"}, c.Metric)
	return isSafety && c.Verdict == check.Fail && c.Value > 0
}

// Search configures FindCapacity.
type Search struct {
	InitialCount int
	// Every audience runs on the same SeedCount consecutive seeds, from FirstSeed on.
	FirstSeed uint64
	SeedCount int
	// PoolRuns evaluates the samples of runs together. It is called only if SeedCount exceeds 1.
	PoolRuns func(runs []*Report) *Report
	// After the first, no trial starts that would end after TimeLimit.
	TimeLimit time.Duration
	Progress  io.Writer
}

// RunFunc runs a scenario once.
type RunFunc func(ctx context.Context, viewerCount int, seed uint64) (*Report, error)

// trialRunner runs the trials of one search.
type trialRunner struct {
	Search
	run        RunFunc
	longestRun time.Duration
	deadline   time.Time
}

// FindCapacity searches for the largest audience that passes. It raises the audience until it has an upper bound, and then divides
// the widest interval between the audiences that it has tried from the best one to that bound. A safety violation is an error.
func FindCapacity(ctx context.Context, search Search, run RunFunc) (*Capacity, error) {
	var capacity Capacity
	runner := trialRunner{Search: search, run: run, deadline: time.Now().Add(search.TimeLimit)}
	for count := search.InitialCount; count > 0; count = capacity.chooseNextCount() {
		trial, err := runner.runTrial(ctx, count)
		if err != nil {
			return nil, err
		}
		capacity.addTrial(trial)
		if !runner.hasTimeFor(search.SeedCount) {
			break
		}
	}
	return &capacity, nil
}

// runTrial passes viewerCount if no run fails a row that decides by itself, and no row fails on the pool of all seeds.
func (r *trialRunner) runTrial(ctx context.Context, viewerCount int) (trial Trial, err error) {
	trial.ViewerCount = viewerCount
	var runs []*Report
	for seed := r.FirstSeed; len(runs) < r.SeedCount; seed++ {
		trial.report, err = r.runSeed(ctx, viewerCount, seed)
		if err != nil {
			return trial, err
		}
		runs, trial.Seeds, trial.Outcome = append(runs, trial.report), append(trial.Seeds, seed), describeOutcome(trial.report)
		if !mayPassInPool(trial.report) {
			return trial, nil
		}
	}
	pool := trial.report
	if len(runs) > 1 {
		pool = r.PoolRuns(runs)
	}
	trial.Passed = pool.Passed
	if !trial.Passed {
		failures := slices.DeleteFunc(slices.Clone(pool.Checks), func(c check.Check) bool { return c.Verdict != check.Fail })
		trial.Outcome = fmt.Sprintf("%d viewers failed on the pooled seeds %v%s", viewerCount, trial.Seeds, describeRows(failures))
		fmt.Fprintln(r.Progress, trial.Outcome)
	}
	return trial, nil
}

// runSeed repeats a void or inconclusive run once.
func (r *trialRunner) runSeed(ctx context.Context, viewerCount int, seed uint64) (*Report, error) {
	for isRepeat := false; ; isRepeat = true {
		start := time.Now()
		report, err := r.run(ctx, viewerCount, seed)
		if err != nil {
			return nil, fmt.Errorf("trial with %d viewers: %w", viewerCount, err)
		}
		r.longestRun = max(r.longestRun, time.Since(start))
		fmt.Fprintln(r.Progress, describeOutcome(report))
		if index := slices.IndexFunc(report.Checks, isSafetyViolation); index >= 0 {
			c := &report.Checks[index]
			return nil, fmt.Errorf("trial with %d viewers violated %s %s [%s] %g times, so no audience counts",
				viewerCount, c.Target, c.Metric, c.Scope, c.Value)
		}
		if isRepeat || mayPassInPool(report) || !report.isLimitedByGenerator() || !r.hasTimeFor(1) {
			return report, nil
		}
	}
}

func (r *trialRunner) hasTimeFor(runCount int) bool {
	return time.Until(r.deadline) >= time.Duration(runCount)*r.longestRun
}

// decidesTrial leaves the speakers' rows to the pool, because half of all seeds fail one on idle servers
// (journal/decisions/headline-search.md).
func decidesTrial(c check.Check) bool { return c.Verdict == check.Fail && !c.IsSpeakerRow }

// mayPassInPool reports whether report has no failure but in speakers' rows.
func mayPassInPool(report *Report) bool {
	failsSpeakerRow := slices.ContainsFunc(report.Checks, func(c check.Check) bool { return c.Verdict == check.Fail && c.IsSpeakerRow })
	return report.Passed || failsSpeakerRow && !slices.ContainsFunc(report.Checks, decidesTrial)
}

func (c *Capacity) addTrial(trial Trial) {
	c.Trials = append(c.Trials, trial)
	slices.SortStableFunc(c.Trials, func(a, b Trial) int { return cmp.Compare(a.ViewerCount, b.ViewerCount) })
	c.Best, c.Limit = nil, nil
	for _, trial := range c.Trials {
		if trial.Passed {
			c.Best, c.Limit = trial.report, nil
		} else if c.Limit == nil {
			c.Limit = trial.report
		}
	}
}

// chooseNextCount returns 0 when the search is complete.
func (c *Capacity) chooseNextCount() int {
	// counts holds the audiences from the best one, or from a step below the smallest, to the upper bound.
	var counts []float64
	if lower := float64(c.Trials[0].ViewerCount) / min(math.Pow(minStepRatio, float64(len(c.Trials))), maxStepRatio); lower >= minAudience {
		counts = append(counts, lower)
	}
	for index := range c.Trials {
		trial := &c.Trials[index]
		if trial.Passed {
			counts = counts[:0]
		}
		if counts = append(counts, float64(trial.ViewerCount)); trial.isUpperBound() {
			if index == 0 && len(counts) > 1 {
				return int(counts[0])
			}
			return divideWidestInterval(counts)
		}
	}
	// Fixed costs and batching make the audience grow faster than the utilization.
	last := &c.Trials[len(c.Trials)-1]
	utilization := last.report.Processes.PeakUtilization
	return int(float64(last.ViewerCount) * min(max(1/(utilization*utilization), minStepRatio), maxStepRatio))
}

// divideWidestInterval returns the geometric mean of the neighbours in counts with the highest ratio, the
// larger ones if ratios are about equal, or 0 if all are within capacityResolution.
func divideWidestInterval(counts []float64) (count int) {
	const tolerance = 1.02
	widestRatio := capacityResolution / tolerance
	for index := len(counts) - 1; index > 0; index-- {
		if lower, upper := counts[index-1], counts[index]; upper/lower > widestRatio*tolerance && upper-lower > minAudience/5 {
			widestRatio, count = upper/lower, int(math.Sqrt(lower*upper))
		}
	}
	return count
}

// describeOutcome returns one line with the checks that decided report.
func describeOutcome(report *Report) string {
	verdict := "failed"
	if report.Passed {
		verdict = "passed"
	} else if mayPassInPool(report) {
		verdict = "passed, apart from speakers' rows,"
	} else if report.Void {
		verdict = "gave a void run, limited by the load generator,"
	} else if report.Inconclusive {
		verdict = "gave an inconclusive run, limited by the load generator,"
	}
	text := fmt.Sprintf("%d viewers %s at %.0f%% utilization", report.ViewerCount, verdict, 100*report.Processes.PeakUtilization)
	return text + describeRows(slices.DeleteFunc(slices.Clone(report.Checks), func(c check.Check) bool {
		return !decidesTrial(c) || report.Void != (c.Target == generatorTarget)
	}))
}

// describeRows returns a clause for each of the first failures, after a semicolon.
func describeRows(failures []check.Check) (text string) {
	for _, c := range failures[:min(len(failures), maxDescribedCount)] {
		text += fmt.Sprintf("; %s %s [%s] is %s in %d samples, expected %s %s", c.Target, c.Metric, c.Scope,
			formatValue(c.Value, c.Unit), c.SampleCount, c.Comparison, formatValue(c.Limit, c.Unit))
	}
	if len(failures) > maxDescribedCount {
		text += fmt.Sprintf("; and %d more", len(failures)-maxDescribedCount)
	}
	return text
}

// DescribeLimit returns what ended the search.
func (c *Capacity) DescribeLimit() string {
	if c.Limit == nil {
		return "a lower bound, because the time limit ended the search"
	}
	return c.Trials[slices.IndexFunc(c.Trials, func(t Trial) bool { return t.report == c.Limit })].Outcome
}

// FormatResult returns one line that ends with the audience per server core.
func (c *Capacity) FormatResult() string {
	if c.Best == nil {
		return fmt.Sprintf("no audience passed (%s): 0 viewers per server core", c.DescribeLimit())
	}
	failedCount := 0
	for _, trial := range c.Trials {
		if !trial.Passed && trial.report.ViewerCount < c.Best.ViewerCount {
			failedCount++
		}
	}
	cpuCount := len(c.Best.Processes.ServerCPUs)
	return fmt.Sprintf(
		"%d viewers passed on %d server cores, receivers %s, and %d smaller audiences did not (%s): %d viewers per server core",
		c.Best.ViewerCount,
		cpuCount,
		c.Best.Processes.Receivers,
		failedCount,
		c.DescribeLimit(),
		c.Best.ViewerCount/cpuCount,
	)
}
