package load

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// searchWithRows runs a search on servers that are full at 3,000 viewers, in which getFailures lists a run's failed rows.
// A pool fails if most of its runs do.
func searchWithRows(t *testing.T, getFailures func(viewerCount int, seed uint64) []check.Check) *Capacity {
	t.Helper()
	search := Search{InitialCount: 1000, FirstSeed: 10, SeedCount: 3, TimeLimit: time.Hour, Progress: io.Discard}
	search.PoolRuns = func(runs []*Report) *Report {
		if failed := slices.DeleteFunc(slices.Clone(runs), func(run *Report) bool { return run.Passed }); 2*len(failed) > len(runs) {
			return failed[0]
		}
		return &Report{Passed: true}
	}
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
	seeds := capacity.Trials[slices.IndexFunc(capacity.Trials, func(trial Trial) bool { return trial.report == capacity.Best })].Seeds
	if best := capacity.Best.ViewerCount; best != expected || best < 2850 || best > 3000 || !slices.Equal(seeds, []uint64{10, 11, 12}) {
		t.Errorf("best = %d with the seeds %v, expected %d with 10 to 12", best, seeds, expected)
	}
}

func TestPooledFailureOfSpeakerRowsLowersTheResult(t *testing.T) {
	capacity := searchWithRows(t, func(count int, _ uint64) []check.Check {
		if count > 2400 {
			return []check.Check{{Verdict: check.Fail, IsSpeakerRow: count <= 3000}}
		}
		return nil
	})
	if best := capacity.Best.ViewerCount; best < 2280 || best > 2400 || !strings.Contains(capacity.DescribeLimit(), "pooled seeds") {
		t.Errorf("best = %d (%s), expected at most 2400 because of the pool", best, capacity.DescribeLimit())
	}
}

func TestAudienceWhoseSeedsExceedTheTimeLimitIsNotTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search := Search{InitialCount: 1000, SeedCount: 3, TimeLimit: 5 * time.Minute, Progress: io.Discard}
		search.PoolRuns = func(runs []*Report) *Report { return runs[0] }
		runCount := 0
		capacity, err := FindCapacity(t.Context(), search, func(_ context.Context, count int, _ uint64) (*Report, error) {
			runCount++
			time.Sleep(time.Minute)
			return &Report{ViewerCount: count, Passed: true, Processes: &ProcessReport{PeakUtilization: 0.5}}, nil
		})
		if err != nil || runCount != 3 || capacity.Best.ViewerCount != 1000 {
			t.Errorf("FindCapacity() = %+v, %v after %d runs, expected 1000 viewers after 3", capacity, err, runCount)
		}
	})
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
	if index < 0 || capacity.Best.ViewerCount >= capacity.Trials[index].ViewerCount || trialCounts[capacity.Best.ViewerCount] != 3 {
		t.Errorf("best = %d after the trials %+v", capacity.Best.ViewerCount, capacity.Trials)
	}
}

func TestPoolFailsASpeakerRowThatEverySeedMisses(t *testing.T) {
	const metric = "student_video_on_time"
	loaded, err := scenario.Load("testdata/lossy-speakers.yaml")
	if err != nil {
		t.Fatal(err)
	}
	search := Search{InitialCount: loaded.GetViewerCount(), FirstSeed: 1, SeedCount: 2, Progress: io.Discard}
	search.PoolRuns = func(runs []*Report) *Report { return PoolRuns(loaded, runs) }
	capacity, err := FindCapacity(t.Context(), search, func(ctx context.Context, _ int, seed uint64) (*Report, error) {
		loaded.Seed = seed
		plan := scenario.Expand(loaded)
		result, err := sim.Run(ctx, plan, sim.Options{})
		if err != nil {
			return nil, err
		}
		report := NewReport(plan, result.Result, nil)
		for _, c := range slices.Concat(report.Checks, report.Reported) {
			expected := c.Metric == metric && (c.Link != "clean" || c.SpeakerLink != "clean")
			if c.SampleCount > 0 && (c.Metric == metric || strings.Contains(c.Metric, "teacher")) && c.IsSpeakerRow != expected {
				t.Errorf("IsSpeakerRow of %s [%s] is %v", c.Metric, c.Scope, c.IsSpeakerRow)
			}
		}
		report.Processes = new(ProcessReport)
		return report, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if capacity.Best != nil || !strings.Contains(capacity.DescribeLimit(), "seeds [1 2]; T2 "+metric) {
		t.Errorf("FormatResult() = %q, expected no audience, and a failure of %s on both seeds", capacity.FormatResult(), metric)
	}
}
