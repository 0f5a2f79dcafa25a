package sim_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

func loadPlan(tb testing.TB, path string) *scenario.Plan {
	tb.Helper()
	loaded, err := scenario.Load(path)
	if err != nil {
		tb.Fatal(err)
	}
	return scenario.Expand(loaded)
}

func runPlan(tb testing.TB, plan *scenario.Plan, options sim.Options) *sim.Result {
	tb.Helper()
	result, err := sim.Run(tb.Context(), plan, options)
	if err != nil {
		tb.Fatal(err)
	}
	return result
}

// runOnOwnAndCleanLinks checks a scenario as it is, and strictly with every viewer in the one sample of clean links.
func runOnOwnAndCleanLinks(t *testing.T, loaded *scenario.Scenario) {
	t.Helper()
	t.Run("own", func(t *testing.T) {
		t.Parallel()
		plan := scenario.Expand(loaded)
		expectVerdictsPass(t, plan, runPlan(t, plan, sim.Options{}))
	})
	t.Run("clean", func(t *testing.T) {
		t.Parallel()
		variant := *loaded
		variant.Links = map[string]float64{"clean": 1}
		plan := scenario.Expand(&variant)
		expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
	})
}

func TestLessonMeetsItsChecks(t *testing.T) {
	t.Parallel()
	loaded := loadPlan(t, "testdata/lesson.yaml").Scenario
	pooled := actor.Result{Summary: new(check.Summary)}
	var checks []check.Check
	for loaded.Seed = 1; loaded.Seed <= 10; loaded.Seed++ {
		plan := scenario.Expand(loaded)
		result := runPlan(t, plan, sim.Options{})
		checks = append(checks, slices.DeleteFunc(result.Evaluate(plan), func(c check.Check) bool { return !c.PerRun })...)
		pooled.AddRun(result.Result, loaded.Seed)
	}
	// One run has about one speaker of each lossy link class. The pool's clean listeners must meet even insufficient rows.
	for _, c := range append(checks, pooled.EvaluateSuite(loaded)...) {
		if (c.Link == "" || c.Link == "clean" || c.HasFailed()) && c.Enforced && !c.Passed && (c.SampleCount > 0 || c.PerRun) {
			t.Errorf("%s %s (%s) = %v, expected %s %v. %s", c.Target, c.Metric, c.Scope, c.Value, c.Comparison, c.Limit, c.Note)
		}
	}
}

func TestSeedDeterminesTraceAndChecks(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/faults.yaml")
	var log strings.Builder
	logged := runPlan(t, plan, sim.Options{Debug: &log, DebugClients: []int{1}})
	if !strings.Contains(log.String(), "student-1 audience") {
		t.Errorf("the debug log has no status line of student-1:\n%s", log.String())
	}
	if len(logged.Faults) != len(plan.Scenario.Faults) {
		t.Errorf("faults = %v, expected %d", logged.Faults, len(plan.Scenario.Faults))
	}
	expectChecksPass(t, plan, logged)

	seed := plan.Scenario.Seed
	var reportedSeeds []uint64
	err := sim.RunSeeds(t.Context(), plan.Scenario, []uint64{seed, seed + 1}, 2,
		func(seeded *scenario.Plan, result *sim.Result, err error) {
			reportedSeeds = append(reportedSeeds, seeded.Scenario.Seed)
			switch isSameSeed := seeded.Scenario.Seed == seed; {
			case err != nil:
				t.Error(err)
			case isSameSeed != (result.TraceHash == logged.TraceHash):
				t.Errorf("trace hash of seed %d = %x, and of seed %d = %x", seeded.Scenario.Seed, result.TraceHash, seed, logged.TraceHash)
			case isSameSeed && !reflect.DeepEqual(result.Evaluate(seeded), logged.Evaluate(plan)):
				t.Error("two runs of one seed gave different checks")
			}
		})
	if slices.Sort(reportedSeeds); err != nil || !slices.Equal(reportedSeeds, []uint64{seed, seed + 1}) {
		t.Errorf("RunSeeds reported seeds %v and returned %v", reportedSeeds, err)
	}
}

func TestEveryFaultAndInterruptionKeepsEventsRight(t *testing.T) {
	t.Parallel()
	for name, expectedMetrics := range map[string][]string{
		"every-fault": {
			"writes_resumed_max", "promotion_answer_max", "promotions_not_refused", "displaced_teacher_audio_on_time",
			"bystander_teacher_audio_on_time", "speaker_heard_again_max",
		},
		"random-faults": {"failure_teacher_audio_on_time"},
		"every-interruption": {"layer_recovery_max", "competing_flow_share", "forbidden_requests_accepted", "forged_frames_sent",
			"hand_queue_errors"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := loadPlan(t, "testdata/"+name+".yaml")
			result := runPlan(t, plan, sim.Options{})
			expectChecksPass(t, plan, result)
			checks := result.Evaluate(plan)
			for _, metric := range expectedMetrics {
				if !slices.ContainsFunc(checks, func(c check.Check) bool { return c.Metric == metric && c.SampleCount > 0 }) {
					t.Errorf("%s has no samples", metric)
				}
			}
			if repeated := runPlan(t, plan, sim.Options{}); repeated.TraceHash != result.TraceHash {
				t.Errorf("trace hashes of two runs = %x and %x", result.TraceHash, repeated.TraceHash)
			}
		})
	}
}

func TestRunReportsInvalidInputAndCancellation(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/faults.yaml")
	if _, err := sim.Run(t.Context(), plan, sim.Options{DebugClients: []int{len(plan.Clients)}}); err == nil {
		t.Error("Run accepted a debug client index that is out of range")
	}
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := sim.Run(ctx, plan, sim.Options{ReportProgress: func(time.Duration) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Errorf("error of a canceled run = %v", err)
	}
	cancel()
	killCores := scenario.Fault{Action: scenario.ActionKill, Target: scenario.Target{Role: scenario.RoleCore, Select: scenario.SelectAll}}
	plan.Faults = []scenario.Fault{killCores, killCores}
	if _, err := sim.Run(t.Context(), plan, sim.Options{}); err == nil || !strings.Contains(err.Error(), "no running node") {
		t.Errorf("error of a fault without a target = %v", err)
	}
}

func BenchmarkLesson(b *testing.B) {
	plan := scenario.Expand(loadPlan(b, "../../../scenarios/lesson.yaml").Scenario.WithViewerCount(200))
	var eventCount uint64
	var viewerSeconds float64
	for b.Loop() {
		result := runPlan(b, plan, sim.Options{})
		eventCount, viewerSeconds = eventCount+result.Kernel.EventCount, viewerSeconds+result.Counters.ViewerSeconds
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(eventCount), "ns/event")
	b.ReportMetric(viewerSeconds/b.Elapsed().Seconds(), "viewer-seconds/s")
}
