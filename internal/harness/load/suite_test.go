package load

import (
	"errors"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// runSuite pools runCount runs of one viewer each. The viewers of the first failedCount miss a second.
func runSuite(s *scenario.Scenario, runCount, failedCount int, processes *ProcessReport) *Suite {
	suite := NewSuite(s)
	for index := range runCount {
		seeded, result := *s, recordViewer()
		seeded.Seed = uint64(index + 1)
		if index < failedCount {
			result = recordViewer(2)
		}
		suite.AddRun(NewReport(scenario.Expand(&seeded), result, processes))
	}
	return suite
}

func TestPooledRowsDecideASuite(t *testing.T) {
	s := parseScenario(t, "{enforce: [{target: T1, metrics: [teacher_audio_on_time]}]}")
	late := &ProcessReport{Health: Health{TimerCount: 100, LateTimerCount: 1}}
	for _, test := range []struct {
		runCount, failedCount int
		processes             *ProcessReport
		expected              check.Verdict
	}{
		{3, 1, nil, check.Insufficient}, {3, 2, nil, check.Fail}, {3, 2, late, check.Fail}, {100, 0, late, check.Pass},
	} {
		suite := runSuite(s, test.runCount, test.failedCount, test.processes)
		suite.Finish()
		row, hasFailed := findRow(suite.Pooled.Checks, "teacher_audio_on_time"), test.expected == check.Fail
		if row.Verdict != test.expected || suite.Passed == hasFailed || suite.Pooled.Inconclusive != (hasFailed && test.processes == late) {
			t.Errorf("%+v: %s: %+v", test, suite.Pooled.FormatVerdict(), row)
		}
		if slices.ContainsFunc(suite.Runs, func(r *Report) bool { return !r.Passed }) || test.failedCount > 0 && row.Worst.Seed != 1 {
			t.Errorf("%+v: expected no run to fail by itself, and the worst sample in seed 1: %+v", test, row)
		}
	}
}

func TestOneRunFailsASuite(t *testing.T) {
	dropping := &ProcessReport{Health: Health{DropCounts: map[string]uint64{"buffer": 1}}}
	for name, suite := range map[string]*Suite{
		"promotions":       runSuite(parseScenario(t, "{min_promotions: 1}"), 2, 0, nil),
		"node_failure":     runSuite(parseScenario(t, "{}"), 2, 0, &ProcessReport{NodeFailure: "panic"}),
		"own_drops":        runSuite(parseScenario(t, "{}"), 2, 0, dropping),
		"stage_violations": runSuite(parseScenario(t, "{enforce: [{target: T9, metrics: [stage_violations]}]}"), 2, 0, nil),
		"run_error":        runSuite(parseScenario(t, "{}"), 2, 0, nil),
	} {
		if name == "run_error" {
			suite.AddError(3, errors.New("panic"))
		}
		suite.Finish()
		if suite.Passed || !findRow(suite.Pooled.Checks, name).HasFailed() || suite.Pooled.Void != (name == "own_drops") {
			t.Errorf("%s: %s", name, suite.Pooled.FormatVerdict())
		}
		if scope := findRow(suite.Pooled.Checks, name).Scope; name == "promotions" && scope != "all classes, seed 1 and 1 more" {
			t.Errorf("scope = %q, expected one row for both seeds", scope)
		}
	}
}

func TestLateFaultShowsNoRecovery(t *testing.T) {
	for lag, expected := range map[time.Duration]check.Verdict{100 * millisecond: check.Pass, 101 * millisecond: check.Insufficient} {
		processes := ProcessReport{Health: Health{MaxFaultLag: lag}}
		checks := processes.addOwnChecks([]check.Check{{Metric: "writes_resumed_max", Verdict: check.Pass}}, &actor.Counters{})
		if checks[0].Verdict != expected {
			t.Errorf("fault lag %v: verdict = %s, expected %s", lag, checks[0].Verdict, expected)
		}
	}
}
