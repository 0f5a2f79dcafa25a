package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

const (
	// capacityResolution ends the search when all tried audiences between its bounds are within this ratio.
	capacityResolution = 1.05
	// minAudience is the smallest audience that the search tries.
	minAudience = 50
	// saturatedUtilization is the peak utilization from which a failure implies that larger audiences fail.
	saturatedUtilization = 0.9
	// Without an upper bound, the audience grows by a ratio between these.
	minGrowth, maxGrowth = 1.2, 2
	// maxDescribedCount bounds the failed checks that one line names.
	maxDescribedCount = 3
)

// Capacity is the result of FindCapacity.
type Capacity struct {
	// Best is a run with the largest audience of which every run passed, and Limit the failed run with the next larger one.
	// Either may be nil.
	Best  *Report `json:"best"`
	Limit *Report `json:"limit"`
	// Trials lists every run, by audience.
	Trials []Trial `json:"trials"`
	// PooledSeeds are those of the passed runs with the audience of Best or a larger one. PooledFailures holds the rows that fail on
	// their samples together. Both are set by PoolSeeds.
	PooledSeeds    []uint64      `json:"pooled_seeds"`
	PooledFailures []check.Check `json:"pooled_failures"`
}

// Trial summarizes one run of a search.
type Trial struct {
	ViewerCount int    `json:"viewers"`
	Seed        uint64 `json:"seed"`
	// Passed leaves the speakers' rows to the pool.
	Passed  bool   `json:"passed"`
	Outcome string `json:"outcome"`
	report  *Report
}

// isUpperBound reports whether no larger audience can pass. A failure with idle CPU time proves no such
// thing: in a small audience, a few unlucky links decide a percentile.
func (t *Trial) isUpperBound() bool {
	return !t.Passed && (t.report.isLimitedByGenerator() || t.report.Processes.PeakUtilization >= saturatedUtilization)
}

// isSafetyViolation reports a wrong output, which no load explains. An event can be missing only because it is late.
func isSafetyViolation(c check.Check) bool {
	isSafety := c.Target == "T9" || c.Target == "T10" && c.Metric != "lost_events" ||
		slices.Contains([]string{"corrupt_frames", "broken_references", "doubled_frames", "own_voice_frames"}, c.Metric)
	return isSafety && c.Verdict == check.Fail && c.Value > 0
}

// Search configures FindCapacity.
type Search struct {
	InitialCount int
	// Trials have consecutive seeds from FirstSeed on. The result needs SeedCount passed trials with its audience or a larger one.
	FirstSeed uint64
	SeedCount int
	// After the first, no trial starts that would end after TimeLimit.
	TimeLimit time.Duration
	Progress  io.Writer
}

// FindCapacity searches for the largest audience at which runTrial passes. It raises the audience until it has an upper bound,
// then divides the widest interval between the audiences that it has tried from the best one to that bound. It then tries the best
// audience with further seeds, and goes on below it if one fails. A void or inconclusive trial is repeated once. A safety
// violation is an error.
func FindCapacity(ctx context.Context, search Search,
	runTrial func(ctx context.Context, viewerCount int, seed uint64) (*Report, error),
) (*Capacity, error) {
	var capacity Capacity
	var longestTrial time.Duration
	start, count, isRepeat := time.Now(), search.InitialCount, false
	hasTimeFor := func(trialCount int) bool {
		return time.Since(start)+time.Duration(trialCount)*longestTrial <= search.TimeLimit
	}
	for count > 0 && (longestTrial == 0 || hasTimeFor(1)) {
		trialStart, seed := time.Now(), search.FirstSeed+uint64(len(capacity.Trials))
		report, err := runTrial(ctx, count, seed)
		if err != nil {
			return nil, fmt.Errorf("trial with %d viewers: %w", count, err)
		}
		longestTrial = max(longestTrial, time.Since(trialStart))
		outcome := describeOutcome(report)
		fmt.Fprintln(search.Progress, outcome)
		if index := slices.IndexFunc(report.Checks, isSafetyViolation); index >= 0 {
			c := &report.Checks[index]
			return nil, fmt.Errorf(
				"trial with %d viewers violated %s %s [%s] %g times, so no audience counts",
				count,
				c.Target,
				c.Metric,
				c.Scope,
				c.Value,
			)
		}
		hasPassed := hasTrialPassed(report)
		if isRepeat = !hasPassed && report.isLimitedByGenerator() && !isRepeat && hasTimeFor(1); isRepeat {
			continue
		}
		capacity.addTrial(Trial{count, seed, hasPassed, outcome, report})
		count = capacity.chooseNextCount()
		missingCount := search.SeedCount - len(capacity.listPooledTrials())
		if capacity.Best != nil && missingCount > 0 && (count == 0 || !hasTimeFor(search.SeedCount)) {
			count = capacity.Best.ViewerCount
		} else if missingCount <= 0 && !hasTimeFor(search.SeedCount) {
			break
		}
	}
	return &capacity, nil
}

// decidesTrial leaves out the speakers' rows, of which half of all seeds fail one on idle servers (journal/headline-search.md).
func decidesTrial(c check.Check) bool { return c.Verdict == check.Fail && !c.IsSpeakerRow }

func hasTrialPassed(report *Report) bool {
	failsSpeakerRow := slices.ContainsFunc(report.Checks, func(c check.Check) bool { return c.Verdict == check.Fail && c.IsSpeakerRow })
	return report.Passed || failsSpeakerRow && !slices.ContainsFunc(report.Checks, decidesTrial)
}

func (c *Capacity) addTrial(trial Trial) {
	c.Trials = append(c.Trials, trial)
	slices.SortStableFunc(c.Trials, func(a, b Trial) int { return cmp.Compare(a.ViewerCount, b.ViewerCount) })
	c.Best, c.Limit = nil, nil
	for _, trial := range c.Trials {
		if c.hasAudiencePassed(trial.ViewerCount) {
			c.Best, c.Limit = trial.report, nil
		} else if c.Limit == nil && !trial.Passed {
			c.Limit = trial.report
		}
	}
}

// hasAudiencePassed reports whether no trial with viewerCount has failed.
func (c *Capacity) hasAudiencePassed(viewerCount int) bool {
	return !slices.ContainsFunc(c.Trials, func(t Trial) bool { return t.ViewerCount == viewerCount && !t.Passed })
}

func (c *Capacity) listPooledTrials() []Trial {
	return slices.DeleteFunc(slices.Clone(c.Trials), func(t Trial) bool {
		return c.Best == nil || !t.Passed || t.ViewerCount < c.Best.ViewerCount
	})
}

// PoolSeeds sets PooledSeeds and PooledFailures. The trials were runs of s. A few seeds need not draw every pair of
// links, so an empty row does not fail.
func (c *Capacity) PoolSeeds(s *scenario.Scenario) {
	pool := actor.Result{Summary: new(check.Summary)}
	for _, trial := range c.listPooledTrials() {
		pool.AddRun(trial.report.result, trial.Seed)
		c.PooledSeeds = append(c.PooledSeeds, trial.Seed)
	}
	c.PooledFailures = slices.DeleteFunc(pool.EvaluateSuite(s), func(row check.Check) bool {
		return !row.HasFailed() || row.SampleCount == 0
	})
}

// chooseNextCount returns 0 when the search is complete.
func (c *Capacity) chooseNextCount() int {
	// counts holds the audiences from the best one, or from half of the smallest, to the upper bound.
	var counts []float64
	if half := c.Trials[0].ViewerCount / 2; half >= minAudience {
		counts = append(counts, float64(half))
	}
	for index := range c.Trials {
		trial := &c.Trials[index]
		if c.hasAudiencePassed(trial.ViewerCount) {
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
	return int(float64(last.ViewerCount) * min(max(1/(utilization*utilization), minGrowth), maxGrowth))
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
	} else if hasTrialPassed(report) {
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

// FormatPool returns one line with the result of PoolSeeds.
func (c *Capacity) FormatPool() string {
	return fmt.Sprintf("%d rows fail on the pooled seeds %v%s", len(c.PooledFailures), c.PooledSeeds, describeRows(c.PooledFailures))
}

// DescribeLimit returns what ended the search.
func (c *Capacity) DescribeLimit() string {
	if c.Limit == nil {
		return "a lower bound, because the time limit ended the search"
	}
	return describeOutcome(c.Limit)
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
