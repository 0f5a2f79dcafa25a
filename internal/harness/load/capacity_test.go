package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
)

func TestFindCapacity(t *testing.T) {
	tests := map[string]struct {
		serverLimit, generatorLimit int
		// voidTrial is the number of a trial that noise voids.
		voidTrial int
		// Audiences below minPassedCount fail a check without saturating the servers, as do those above
		// maxPassedCount, if it is set.
		minPassedCount, maxPassedCount int
		maxTrialCount                  int
		timeLimit                      time.Duration
		expectedBest                   int
		expectedFragment               string
	}{
		"grows": {
			serverLimit:      5300,
			generatorLimit:   1e6,
			timeLimit:        time.Hour,
			expectedBest:     5300,
			expectedFragment: "viewers failed",
		},
		"shrinks": {
			serverLimit:      300,
			generatorLimit:   1e6,
			timeLimit:        time.Hour,
			expectedBest:     300,
			expectedFragment: "viewers failed",
		},
		"repeats a void": {
			serverLimit:      5300,
			generatorLimit:   1e6,
			voidTrial:        2,
			timeLimit:        time.Hour,
			expectedBest:     5300,
			expectedFragment: "viewers failed",
		},
		"generator-limited": {
			serverLimit:      5300,
			generatorLimit:   3000,
			timeLimit:        time.Hour,
			expectedBest:     3000,
			expectedFragment: "load generator",
		},
		"time-limited": {serverLimit: 5300, generatorLimit: 1e6, expectedBest: 1000, expectedFragment: "time limit"},
		"small audiences fail": {
			serverLimit:      5300,
			generatorLimit:   1e6,
			minPassedCount:   3000,
			timeLimit:        time.Hour,
			expectedBest:     5300,
			expectedFragment: "2 smaller audiences",
		},
		"fails before saturation": {
			serverLimit: 5300, generatorLimit: 1e6, maxPassedCount: 4500, maxTrialCount: 14, timeLimit: time.Hour, expectedBest: 4500,
			expectedFragment: "T8 hand_answer_p99 [bad] is 612 ms in 46 samples, expected <= 500 ms",
		},
		"never passes": {serverLimit: 0, generatorLimit: 1e6, timeLimit: time.Hour, expectedFragment: "no audience passed"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			trialCount := 0
			capacity, err := FindCapacity(
				t.Context(),
				Search{InitialCount: 1000, SeedCount: 1, TimeLimit: test.timeLimit, Progress: io.Discard},
				func(_ context.Context, count int, _ uint64) (*Report, error) {
					trialCount++
					isVoid := count > test.generatorLimit || trialCount == test.voidTrial
					row := check.Check{
						Target:      "T8",
						Metric:      "hand_answer_p99",
						Scope:       "bad",
						Value:       612,
						Unit:        "ms",
						Comparison:  "<=",
						Limit:       500,
						SampleCount: 46,
						Passed:      count >= test.minPassedCount && count <= cmp.Or(test.maxPassedCount, test.serverLimit),
					}
					if !row.Passed {
						row.Verdict = check.Fail
					}
					return &Report{
						ViewerCount:  count,
						Void:         isVoid && count%2 == 0,
						Inconclusive: isVoid && count%2 == 1,
						Passed:       !isVoid && row.Passed,
						Checks:       []check.Check{row},
						Processes: &ProcessReport{
							ServerCPUs:      []int{0, 1},
							PeakUtilization: min(0.9*float64(count)/float64(test.serverLimit), 1),
						},
					}, nil
				},
			)
			if err != nil {
				t.Fatal(err)
			}
			best := 0
			if capacity.Best != nil {
				best = capacity.Best.ViewerCount
			}
			if best > test.expectedBest || float64(best)*capacityResolution < float64(test.expectedBest) ||
				trialCount > cmp.Or(test.maxTrialCount, 11) {
				t.Errorf("best = %d after %d trials, expected about %d", best, trialCount, test.expectedBest)
			}
			line := capacity.FormatResult()
			if !strings.Contains(line, test.expectedFragment) ||
				!strings.HasSuffix(line, fmt.Sprintf(": %d viewers per server core", best/2)) {
				t.Errorf("result line = %q", line)
			}
		})
	}
}

func TestSafetyViolationInAnyTrialEndsTheSearchWithoutAResult(t *testing.T) {
	search := Search{InitialCount: 1000, SeedCount: 1, TimeLimit: time.Hour, Progress: io.Discard}
	_, err := FindCapacity(t.Context(), search, func(_ context.Context, count int, _ uint64) (*Report, error) {
		row := check.Check{Target: "T9", Metric: "stage_violations", Value: float64(count - 1000), Comparison: "<="}
		row = check.NewBoundCheck(row)
		return &Report{
			ViewerCount: count,
			Passed:      row.Passed,
			Checks:      []check.Check{row},
			Processes:   &ProcessReport{PeakUtilization: 0.5},
		}, nil
	})
	if err == nil || !strings.Contains(err.Error(), "2000 viewers violated T9 stage_violations") {
		t.Errorf("error = %v", err)
	}
}

func TestPeakUtilizationIsThatOfTheBusiestCPUOverAWholePeriod(t *testing.T) {
	var meter utilizationMeter
	start := time.Now()
	for second, idleSeconds := range []float64{10, 11, 11, 11, 11.5, 12, 13} {
		meter.addSample(start.Add(time.Duration(second)*time.Second), []float64{float64(second), idleSeconds})
	}
	if meter.peak != 0.75 {
		t.Errorf("peak = %v, expected 0.75", meter.peak)
	}
}

func TestOverdueEventsOfAnOverloadDoNotEndTheSearch(t *testing.T) {
	capacity := searchWithRows(t, func(count int, _ uint64) []check.Check {
		return []check.Check{{Target: "T10", Metric: "overdue_events", Value: 1, Verdict: check.Fail}}[:min(count/3000, 1)]
	})
	if best := capacity.Best.ViewerCount; best < 2850 || best >= 3000 {
		t.Errorf("best = %d, expected just below 3000", best)
	}
}
