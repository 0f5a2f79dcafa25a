package load

import (
	"context"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// modelCapacity is where the model's servers, with 0.8 cores and 0.6 millicores for each viewer, take 82% of two CPUs.
const modelCapacity = 1400

// measureModel measures servers whose runs editRun can change. It returns the audience and the seed of each run.
func measureModel(t *testing.T, expectedCount int, editRun func(*Report)) (c *Capacity, runs [][2]int, err error) {
	t.Helper()
	c, err = MeasureCapacity(t.Context(), CapacityOptions{
		Scenario: parseScenario(t, "{}"), ExpectedCount: expectedCount, Progress: io.Discard,
		Run: func(_ context.Context, viewerCount int, seed uint64) (*Report, error) {
			runs = append(runs, [2]int{viewerCount, int(seed)})
			report := &Report{ViewerCount: viewerCount, Seed: seed, result: &actor.Result{Summary: new(check.Summary)}}
			report.Processes = &ProcessReport{ServerCPUs: []int{0, 1}}
			report.Processes.Steady.ServerCores = min(0.8+0.0006*float64(viewerCount), 2)
			editRun(report)
			return report, nil
		},
	})
	return c, runs, err
}

func TestCapacityComesFromTenRunsOnNamedSeeds(t *testing.T) {
	c, runs, err := measureModel(t, 1300, func(*Report) {})
	if err != nil {
		t.Fatal(err)
	}
	first := runs[0][1]
	slices.SortFunc(runs, func(a, b [2]int) int { return a[1] - b[1] })
	for index, viewerCount := range []int{650, 650, 1170, 1170, 1170, 1170, 1170, modelCapacity, modelCapacity, modelCapacity} {
		if len(runs) != 10 || runs[index] != [2]int{viewerCount, first + index} {
			t.Fatalf("the audiences and seeds are %v", runs)
		}
	}
	if line := c.FormatResult(); !strings.HasPrefix(line, "headline of 1400") || !strings.HasSuffix(line, ": 700 viewers per server core") {
		t.Errorf("the result is %q", line)
	}
}

func TestCapacityDoesNotDependOnAWrongExpectation(t *testing.T) {
	for _, expectedCount := range []int{300, 1000, 2000, 4000, 8000} {
		c, runs, err := measureModel(t, expectedCount, func(*Report) {})
		if err != nil || c.Fit.ViewerCount != modelCapacity || math.Abs(float64(c.Runs[2].ViewerCount)/modelCapacity-loadedShare) > 0.15 {
			t.Errorf("from %d viewers: the runs %v give %+v, %v", expectedCount, runs, c, err)
		}
	}
}

func TestRunOnAStolenCPUIsRepeated(t *testing.T) {
	isRepeated := map[uint64]bool{}
	c, runs, err := measureModel(t, modelCapacity, func(r *Report) {
		if r.Seed%4 == 0 && !isRepeated[r.Seed] {
			isRepeated[r.Seed], r.Processes.Steady = true, SteadyLoad{ServerCores: 1.7, StolenShare: 0.03}
		}
	})
	if err != nil || c.Fit.ViewerCount != modelCapacity || len(runs) != 10+len(isRepeated) ||
		len(isRepeated) == 0 || c.DisturbedCount != 0 {
		t.Errorf("the runs %v give %+v, %v", runs, c, err)
	}
}

func TestEveryFailedMustIsPrintedAndOnlyTheAudienceUnconfirms(t *testing.T) {
	for expected, failure := range map[string]struct {
		viewerCount int
		row         check.Check
	}{
		"capacity of 1400|T6 clean_audio_gaps": {
			modelCapacity, check.Check{Target: "T6", Metric: "clean_audio_gaps", IsSpeakerRow: true},
		},
		"unconfirmed capacity of 1400|T10 overdue_events": {modelCapacity, check.Check{Target: "T10", Metric: "overdue_events"}},
		"capacity of 1400|T8 hand_answer_errors":          {modelCapacity / 2, check.Check{Target: "T8", Metric: "hand_answer_errors"}},
	} {
		failure.row.Value, failure.row.Comparison = 1, "<="
		c, _, err := measureModel(t, modelCapacity, func(r *Report) {
			if r.ViewerCount == failure.viewerCount {
				r.Checks = append(r.Checks, check.NewBoundCheck(failure.row))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		prefix, name, _ := strings.Cut(expected, "|")
		line := c.FormatResult()
		if c.IsHeadline() || !strings.HasPrefix(line, prefix) || !strings.Contains(line, "failed Musts: "+name+":") {
			t.Errorf("the result is %q, expected %q", line, expected)
		}
	}
}

func TestWrongOutputInAnyRunLeavesNoCapacity(t *testing.T) {
	_, _, err := measureModel(t, 8000, func(r *Report) {
		r.Checks = []check.Check{check.NewBoundCheck(check.Check{Target: "T9", Metric: "stage_violations", Value: 1, Comparison: "<="})}
	})
	if err == nil || !strings.Contains(err.Error(), "4000 viewers violated T9 stage_violations") {
		t.Errorf("error = %v", err)
	}
}

func TestPoolFailsASpeakerRowThatEverySeedMisses(t *testing.T) {
	const metric = "student_video_on_time"
	loaded, err := scenario.Load("testdata/lossy-speakers.yaml")
	if err != nil {
		t.Fatal(err)
	}
	runner := &capacityRunner{CapacityOptions: CapacityOptions{Scenario: loaded}}
	for loaded.Seed = 1; loaded.Seed <= 2; loaded.Seed++ {
		plan := scenario.Expand(loaded)
		result, err := sim.Run(t.Context(), plan, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		report := NewReport(plan, result.Result, nil)
		for _, c := range slices.Concat(report.Checks, report.Reported) {
			isSpeakerRow := c.Metric == metric || c.Target == "T7"
			if (isSpeakerRow || strings.HasPrefix(c.Metric, "teacher") || c.Safety) && c.SampleCount > 0 && c.IsSpeakerRow != isSpeakerRow {
				t.Errorf("IsSpeakerRow of %s [%s] is %v", c.Metric, c.Scope, c.IsSpeakerRow)
			}
		}
		report.Processes = new(ProcessReport)
		runner.confirmations = append(runner.confirmations, report)
	}
	c := runner.evaluateRuns(CPUFit{CPUCount: 1})
	var table strings.Builder
	if err := c.PrintTable(&table, false); err != nil || !c.IsConfirmed || !slices.Equal(c.FailedMusts, []string{"T2 " + metric}) ||
		!strings.Contains(table.String(), "speakers  T2      "+metric) {
		t.Errorf("expected a confirmed capacity with a failure of %s (%v):\n%s", metric, err, &table)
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
