package load

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"
)

const (
	// capacityResolution ends the bisection when the bounds are within this ratio.
	capacityResolution = 1.05
	// minAudience is the smallest audience that the search tries.
	minAudience = 50
)

// Capacity is the result of FindCapacity.
type Capacity struct {
	// Best is the passed run with the largest audience, and Limit the other run with the smallest.
	// Either may be nil.
	Best  *Report `json:"best"`
	Limit *Report `json:"limit"`
}

// FindCapacity searches for the largest audience at which runTrial passes. It doubles or halves the
// audience from initialCount until it has both bounds, then bisects. A void trial is repeated once and
// then counts as an upper bound. After the first, no trial starts that would end after timeLimit.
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
		fmt.Fprintf(progress, "%d viewers: %s\n", report.ViewerCount, report.FormatVerdict())
		if isRepeat = report.Void && !isRepeat && hasTime(); isRepeat {
			continue
		}
		if report.Passed {
			capacity.Best = report
		} else {
			capacity.Limit = report
		}
		count = capacity.chooseNextCount()
	}
	return &capacity, nil
}

// chooseNextCount returns 0 when the search is complete.
func (c *Capacity) chooseNextCount() int {
	if c.Limit == nil {
		return 2 * c.Best.ViewerCount
	}
	upper := c.Limit.ViewerCount
	if c.Best == nil {
		if upper/2 < minAudience {
			return 0
		}
		return upper / 2
	}
	lower := float64(c.Best.ViewerCount)
	if float64(upper) <= max(lower*capacityResolution, lower+minAudience/5) {
		return 0
	}
	return int(math.Sqrt(lower * float64(upper)))
}

// FormatResult returns one line that ends with the audience per server core.
func (c *Capacity) FormatResult() string {
	bound := "a lower bound, because the time limit ended the search"
	if c.Limit != nil && c.Limit.Void {
		bound = fmt.Sprintf("a lower bound, limited by the load generator: %d viewers gave a void run", c.Limit.ViewerCount)
	} else if c.Limit != nil {
		bound = fmt.Sprintf("%d viewers failed", c.Limit.ViewerCount)
	}
	if c.Best == nil {
		return fmt.Sprintf("no audience passed (%s): 0 viewers per server core", bound)
	}
	cpuCount := len(c.Best.Processes.ServerCPUs)
	return fmt.Sprintf("%d viewers passed on %d server cores, receivers %s (%s): %d viewers per server core",
		c.Best.ViewerCount, cpuCount, c.Best.Processes.Receivers, bound, c.Best.ViewerCount/cpuCount)
}
