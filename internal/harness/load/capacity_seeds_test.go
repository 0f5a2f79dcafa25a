package load

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// searchWithRows runs a search on servers that are full at 3,000 viewers, in which getFailures lists a trial's failed rows.
func searchWithRows(t *testing.T, getFailures func(viewerCount int, seed uint64) []check.Check) *Capacity {
	t.Helper()
	search := Search{InitialCount: 1000, FirstSeed: 10, SeedCount: 3, TimeLimit: time.Hour, Progress: io.Discard}
	capacity, err := FindCapacity(t.Context(), search, func(_ context.Context, count int, seed uint64) (*Report, error) {
		failures := getFailures(count, seed)
		return &Report{
			ViewerCount: count, Passed: len(failures) == 0, Checks: failures,
			Processes: &ProcessReport{PeakUtilization: min(float64(count)/3000, 1)},
		}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return capacity
}

func TestSpeakerRowsOfOneSeedDoNotSteerTheSearch(t *testing.T) {
	getFailures := func(count int, _ uint64) []check.Check {
		if count > 3000 {
			return []check.Check{{Verdict: check.Fail}}
		}
		return nil
	}
	expected := searchWithRows(t, getFailures).Best.ViewerCount
	capacity := searchWithRows(t, func(count int, seed uint64) []check.Check {
		return append(getFailures(count, seed), []check.Check{{Verdict: check.Fail, IsSpeakerRow: true}}[:seed%2]...)
	})
	seeds := map[uint64]bool{}
	for _, trial := range capacity.listPooledTrials() {
		seeds[trial.Seed] = true
	}
	if best := capacity.Best.ViewerCount; best != expected || best < 2850 || best > 3000 || len(seeds) != 3 {
		t.Errorf("best = %d with the seeds %v, expected %d with three", best, seeds, expected)
	}
}

func TestAudienceThatFailsOnALaterSeedIsNotTheResult(t *testing.T) {
	trialCounts := map[int]int{}
	capacity := searchWithRows(t, func(count int, _ uint64) []check.Check {
		trialCounts[count]++
		if count > 3000 || count > 2750 && trialCounts[count] > 1 {
			return []check.Check{{Verdict: check.Fail}}
		}
		return nil
	})
	isRepeatedFailure := func(trial Trial) bool { return !trial.Passed && trial.ViewerCount <= 3000 }
	index := slices.IndexFunc(capacity.Trials, isRepeatedFailure)
	if index < 0 || capacity.Best.ViewerCount >= capacity.Trials[index].ViewerCount || len(capacity.listPooledTrials()) < 3 {
		t.Errorf("best = %d after the trials %+v", capacity.Best.ViewerCount, capacity.Trials)
	}
}

func TestPoolFailsASpeakerRowThatEverySeedMisses(t *testing.T) {
	const metric = "student_video_on_time"
	loaded, err := scenario.Load("testdata/lossy-speakers.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var capacity Capacity
	for loaded.Seed = 1; loaded.Seed <= 2; loaded.Seed++ {
		plan := scenario.Expand(loaded)
		result, err := sim.Run(t.Context(), plan, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		report := NewReport(plan, result.Result, nil)
		for _, c := range slices.Concat(report.Checks, report.Reported) {
			expected := c.Metric == metric && (c.Link != "clean" || c.SpeakerLink != "clean")
			if c.SampleCount > 0 && (c.Metric == metric || strings.Contains(c.Metric, "teacher")) && c.IsSpeakerRow != expected {
				t.Errorf("IsSpeakerRow of %s [%s] is %v", c.Metric, c.Scope, c.IsSpeakerRow)
			}
		}
		capacity.addTrial(Trial{ViewerCount: report.ViewerCount, Seed: loaded.Seed, Passed: hasTrialPassed(report), report: report})
	}
	if capacity.PoolSeeds(loaded); !strings.Contains(capacity.FormatPool(), "seeds [1 2]; T2 "+metric) {
		t.Errorf("FormatPool() = %q, expected a failure of %s on both seeds", capacity.FormatPool(), metric)
	}
}
