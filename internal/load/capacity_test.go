package load

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestFindCapacity(t *testing.T) {
	tests := map[string]struct {
		serverLimit, generatorLimit int
		// voidTrial is the number of a trial that noise voids.
		voidTrial        int
		timeLimit        time.Duration
		expectedBest     int
		expectedFragment string
	}{
		"grows":             {serverLimit: 5300, generatorLimit: 1e6, timeLimit: time.Hour, expectedBest: 5300, expectedFragment: "viewers failed"},
		"shrinks":           {serverLimit: 300, generatorLimit: 1e6, timeLimit: time.Hour, expectedBest: 300, expectedFragment: "viewers failed"},
		"repeats a void":    {serverLimit: 5300, generatorLimit: 1e6, voidTrial: 2, timeLimit: time.Hour, expectedBest: 5300, expectedFragment: "viewers failed"},
		"generator-limited": {serverLimit: 5300, generatorLimit: 3000, timeLimit: time.Hour, expectedBest: 3000, expectedFragment: "load generator"},
		"time-limited":      {serverLimit: 5300, generatorLimit: 1e6, expectedBest: 1000, expectedFragment: "time limit"},
		"never passes":      {serverLimit: 0, generatorLimit: 1e6, timeLimit: time.Hour, expectedFragment: "no audience passed"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			trialCount := 0
			capacity, err := FindCapacity(t.Context(), 1000, test.timeLimit, io.Discard, func(_ context.Context, count int) (*Report, error) {
				trialCount++
				isVoid := count > test.generatorLimit || trialCount == test.voidTrial
				return &Report{
					ViewerCount: count, Void: isVoid, Passed: !isVoid && count <= test.serverLimit,
					Processes: &ProcessReport{ServerCPUs: []int{0, 1}},
				}, nil
			})
			if err != nil {
				t.Fatal(err)
			}
			best := 0
			if capacity.Best != nil {
				best = capacity.Best.ViewerCount
			}
			if best > test.expectedBest || float64(best)*capacityResolution < float64(test.expectedBest) || trialCount > 11 {
				t.Errorf("best = %d after %d trials, expected about %d", best, trialCount, test.expectedBest)
			}
			line := capacity.FormatResult()
			if !strings.Contains(line, test.expectedFragment) || !strings.HasSuffix(line, fmt.Sprintf(": %d viewers per server core", best/2)) {
				t.Errorf("result line = %q", line)
			}
		})
	}
}
