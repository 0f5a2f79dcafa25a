package peers

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/load"
)

const (
	// searchResolution ends the search when all tried audiences between its bounds are within this ratio.
	searchResolution = 1.05
	// minAudience is the smallest audience that the search tries.
	minAudience = 50
	// saturatedUtilization is the peak utilization from which a failure implies that larger audiences fail.
	saturatedUtilization = 0.9
	// Beyond the audiences that have been tried, the next one differs by a ratio between these.
	minStepRatio, maxStepRatio = 1.1, 2
)

// search finds the largest audience that one server serves.
type search struct {
	runTrial func(ctx context.Context, viewerCount int) (*load.Report, error)
	// After the first, no trial starts that would end after deadline.
	deadline time.Time
	progress io.Writer

	// trials is sorted by audience. best is the largest that passed, and limit the next larger one. Either may be nil.
	trials       []*load.Report
	best, limit  *load.Report
	longestTrial time.Duration
}

// isUpperBound reports whether no audience above that of trial can pass. A failure with idle CPU time proves no such thing.
func isUpperBound(trial *load.Report) bool {
	return !trial.Passed && (trial.IsLimitedByGenerator() || trial.Processes.PeakUtilization >= saturatedUtilization)
}

// findBest raises the audience until it has an upper bound, and then divides the widest interval between the audiences that it has
// tried from the best one to that bound. A wrong output is an error.
func (s *search) findBest(ctx context.Context, initialCount int) error {
	for count := initialCount; count > 0; count = s.chooseNextCount() {
		trial, err := s.tryAudience(ctx, count)
		if err == nil && trial.IsLimitedByGenerator() && s.hasTimeLeft() {
			trial, err = s.tryAudience(ctx, count)
		}
		if err != nil {
			return err
		}
		if s.addTrial(trial); !s.hasTimeLeft() {
			break
		}
	}
	return nil
}

func (s *search) tryAudience(ctx context.Context, viewerCount int) (*load.Report, error) {
	start := time.Now()
	trial, err := s.runTrial(ctx, viewerCount)
	if err != nil {
		return nil, fmt.Errorf("trial with %d viewers: %w", viewerCount, err)
	}
	s.longestTrial = max(s.longestTrial, time.Since(start))
	fmt.Fprintln(s.progress, trial.DescribeOutcome())
	return trial, trial.CheckOutputs()
}

func (s *search) hasTimeLeft() bool { return time.Until(s.deadline) >= s.longestTrial }

func (s *search) addTrial(added *load.Report) {
	s.trials = append(s.trials, added)
	slices.SortStableFunc(s.trials, func(a, b *load.Report) int { return cmp.Compare(a.ViewerCount, b.ViewerCount) })
	s.best, s.limit = nil, nil
	for _, trial := range s.trials {
		if trial.Passed {
			s.best, s.limit = trial, nil
		} else if s.limit == nil {
			s.limit = trial
		}
	}
}

// chooseNextCount returns 0 when the search is complete.
func (s *search) chooseNextCount() int {
	// counts holds the audiences from the best one, or from a step below the smallest, to the upper bound.
	var counts []float64
	if lower := float64(s.trials[0].ViewerCount) / min(math.Pow(minStepRatio, float64(len(s.trials))), maxStepRatio); lower >= minAudience {
		counts = append(counts, lower)
	}
	for index, trial := range s.trials {
		if trial.Passed {
			counts = counts[:0]
		}
		if counts = append(counts, float64(trial.ViewerCount)); isUpperBound(trial) {
			if index == 0 && len(counts) > 1 {
				return int(counts[0])
			}
			return divideWidestInterval(counts)
		}
	}
	// Fixed costs and batching make the audience grow faster than the utilization.
	last := s.trials[len(s.trials)-1]
	utilization := last.Processes.PeakUtilization
	return int(float64(last.ViewerCount) * min(max(1/(utilization*utilization), minStepRatio), maxStepRatio))
}

// divideWidestInterval returns the geometric mean of the neighbours in counts with the highest ratio, the
// larger ones if ratios are about equal, or 0 if all are within searchResolution.
func divideWidestInterval(counts []float64) (count int) {
	const tolerance = 1.02
	widestRatio := searchResolution / tolerance
	for index := len(counts) - 1; index > 0; index-- {
		if lower, upper := counts[index-1], counts[index]; upper/lower > widestRatio*tolerance && upper-lower > minAudience/5 {
			widestRatio, count = upper/lower, int(math.Sqrt(lower*upper))
		}
	}
	return count
}

// describeLimit returns what ended the search.
func (s *search) describeLimit() string {
	if s.limit == nil {
		return "a lower bound, because the time limit ended the search"
	}
	return s.limit.DescribeOutcome()
}
