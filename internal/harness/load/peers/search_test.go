package peers

import (
	"cmp"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
)

func runSearch(t *testing.T, timeLimit time.Duration, runTrial func(viewerCount int) *load.Report) (*search, error) {
	t.Helper()
	s := &search{deadline: time.Now().Add(timeLimit), progress: io.Discard}
	s.runTrial = func(_ context.Context, viewerCount int) (*load.Report, error) { return runTrial(viewerCount), nil }
	return s, s.findBest(t.Context(), 1000)
}

func TestSearchFindsTheLargestAudience(t *testing.T) {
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
			expectedFragment: "viewers failed",
		},
		"fails before saturation": {
			serverLimit: 5300, generatorLimit: 1e6, maxPassedCount: 4500, maxTrialCount: 14, timeLimit: time.Hour, expectedBest: 4500,
			expectedFragment: "T8 hand_answer_p99 [bad] is 612 ms in 46 samples, expected <= 500 ms",
		},
		"never passes": {serverLimit: 0, generatorLimit: 1e6, timeLimit: time.Hour, expectedFragment: "viewers failed"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			trialCount := 0
			s, err := runSearch(t, test.timeLimit, func(count int) *load.Report {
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
				return &load.Report{
					ViewerCount:  count,
					Void:         isVoid && count%2 == 0,
					Inconclusive: isVoid && count%2 == 1,
					Passed:       !isVoid && row.Passed,
					Checks:       []check.Check{row},
					Processes: &load.ProcessReport{
						ServerCPUs:      []int{0, 1},
						PeakUtilization: min(0.9*float64(count)/float64(test.serverLimit), 1),
					},
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			best := 0
			if s.best != nil {
				best = s.best.ViewerCount
			}
			if best > test.expectedBest || float64(best)*searchResolution < float64(test.expectedBest) ||
				trialCount > cmp.Or(test.maxTrialCount, 11) {
				t.Errorf("best = %d after %d trials, expected about %d", best, trialCount, test.expectedBest)
			}
			if line := s.describeLimit(); !strings.Contains(line, test.expectedFragment) {
				t.Errorf("the limit is %q", line)
			}
		})
	}
}

func TestSafetyViolationInAnyTrialEndsTheSearchWithoutAResult(t *testing.T) {
	_, err := runSearch(t, time.Hour, func(count int) *load.Report {
		row := check.Check{Target: "T9", Metric: "stage_violations", Value: float64(count - 1000), Comparison: "<="}
		row = check.NewBoundCheck(row)
		return &load.Report{
			ViewerCount: count,
			Passed:      row.Passed,
			Checks:      []check.Check{row},
			Processes:   &load.ProcessReport{PeakUtilization: 0.5},
		}
	})
	if err == nil || !strings.Contains(err.Error(), "2000 viewers violated T9 stage_violations") {
		t.Errorf("error = %v", err)
	}
}

func TestOverdueEventsOfAnOverloadDoNotEndTheSearch(t *testing.T) {
	s, err := runSearch(t, time.Hour, func(count int) *load.Report {
		failures := []check.Check{{Target: "T10", Metric: "overdue_events", Value: 1, Verdict: check.Fail}}[:min(count/3000, 1)]
		processes := &load.ProcessReport{PeakUtilization: min(float64(count)/3000, 1)}
		return &load.Report{ViewerCount: count, Passed: len(failures) == 0, Checks: failures, Processes: processes}
	})
	if err != nil {
		t.Fatal(err)
	}
	if best := s.best.ViewerCount; best < 2850 || best >= 3000 {
		t.Errorf("best = %d, expected just below 3000", best)
	}
}
