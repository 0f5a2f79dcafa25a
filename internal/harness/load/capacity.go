package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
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
	// Without an upper bound, the audience grows by a ratio between these.
	minGrowth, maxGrowth = 1.2, 2
	// maxDescribedCount bounds the failed checks that one line names.
	maxDescribedCount = 3
)

// Capacity is the result of FindCapacity.
type Capacity struct {
	// Best is the passed run with the largest audience, and Limit the run with the next larger one.
	// Either may be nil.
	Best  *Report `json:"best"`
	Limit *Report `json:"limit"`
	// Trials lists every run, by audience.
	Trials []Trial `json:"trials"`
}

// Trial summarizes one run of a search.
type Trial struct {
	ViewerCount int    `json:"viewers"`
	Passed      bool   `json:"passed"`
	Outcome     string `json:"outcome"`
	report      *Report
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

// FindCapacity searches for the largest audience at which runTrial passes. It raises the audience from
// initialCount until it has an upper bound, then divides the widest interval between the audiences that it
// has tried from the best one to that bound. No audience is tried twice, except that a void or
// inconclusive trial is repeated once. After the first, no trial starts that would end after timeLimit. A safety violation is an error.
func FindCapacity(ctx context.Context, initialCount int, timeLimit time.Duration, progress io.Writer,
	runTrial func(ctx context.Context, viewerCount int) (*Report, error),
) (*Capacity, error) {
	var capacity Capacity
	var longestTrial time.Duration
	start, count, isRepeat := time.Now(), initialCount, false
	hasTime := func() bool { return time.Since(start)+longestTrial <= timeLimit }
	for count > 0 && (longestTrial == 0 || hasTime()) {
		trialStart := time.Now()
		report, err := runTrial(ctx, count)
		if err != nil {
			return nil, fmt.Errorf("trial with %d viewers: %w", count, err)
		}
		longestTrial = max(longestTrial, time.Since(trialStart))
		outcome := describeOutcome(report)
		fmt.Fprintln(progress, outcome)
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
		isRepeat = report.isLimitedByGenerator() && !isRepeat && hasTime()
		if !isRepeat {
			capacity.addTrial(Trial{count, report.Passed, outcome, report})
			count = capacity.chooseNextCount()
		}
	}
	return &capacity, nil
}

func (c *Capacity) addTrial(trial Trial) {
	c.Trials = append(c.Trials, trial)
	slices.SortFunc(c.Trials, func(a, b Trial) int { return cmp.Compare(a.ViewerCount, b.ViewerCount) })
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
	// counts holds the audiences from the best one, or from half of the smallest, to the upper bound.
	var counts []float64
	if half := c.Trials[0].ViewerCount / 2; half >= minAudience {
		counts = append(counts, float64(half))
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
	} else if report.Void {
		verdict = "gave a void run, limited by the load generator,"
	} else if report.Inconclusive {
		verdict = "gave an inconclusive run, limited by the load generator,"
	}
	text := fmt.Sprintf("%d viewers %s at %.0f%% utilization", report.ViewerCount, verdict, 100*report.Processes.PeakUtilization)
	var rows []string
	for _, c := range report.Checks {
		if c.Verdict == check.Fail && report.Void == (c.Target == generatorTarget) {
			rows = append(rows, fmt.Sprintf("%s %s [%s] is %s in %d samples, expected %s %s", c.Target, c.Metric, c.Scope,
				formatValue(c.Value, c.Unit), c.SampleCount, c.Comparison, formatValue(c.Limit, c.Unit)))
		}
	}
	if len(rows) > maxDescribedCount {
		rows = append(rows[:maxDescribedCount], fmt.Sprintf("and %d more", len(rows)-maxDescribedCount))
	}
	return strings.Join(append([]string{text}, rows...), "; ")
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
