package load

import (
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestVerdict(t *testing.T) {
	passed := check.Check{Target: "T1", Metric: "audio", Verdict: check.Pass, Enforced: true}
	insufficient := check.Check{Target: "T5", Metric: "stage", Verdict: check.Insufficient, Enforced: true}
	reported := check.Check{Target: "T2", Metric: "video", Verdict: check.Fail}
	slow := check.Check{Target: "T4", Metric: "delay", Verdict: check.Fail, Enforced: true}
	unsafe := check.Check{Target: "T9", Metric: "order", Verdict: check.Fail, Enforced: true, Safety: true}
	timely := ProcessReport{Health: Health{TimerCount: 1000, LateTimerCount: 1, MaxLag: time.Second}}
	late := ProcessReport{Health: Health{TimerCount: 1000, LateTimerCount: 2}}
	dropping := ProcessReport{Health: Health{DropCounts: map[string]uint64{"client_receive_buffer": 1}}}
	tests := map[string]struct {
		check          check.Check
		processes      ProcessReport
		lateStartCount uint64
		expected       string
	}{
		"a reported failure":         {reported, timely, 1, "PASSED"},
		"an insufficient row":        {insufficient, timely, 0, "PASSED"},
		"a failed row":               {slow, timely, 0, "FAILED: T4 delay"},
		"a crashed node":             {passed, ProcessReport{NodeFailure: "panic", Health: late.Health}, 0, "FAILED: cluster node_failure"},
		"a pass despite lag":         {passed, late, 0, "PASSED"},
		"a failure with lag":         {slow, late, 0, "INCONCLUSIVE"},
		"a safety failure with lag":  {unsafe, late, 0, "FAILED: T9 order"},
		"one own drop":               {passed, dropping, 0, "VOID"},
		"a safety failure and drops": {unsafe, dropping, 0, "FAILED: T9 order"},
		"2% of the starts late":      {passed, timely, 2, "VOID"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			workload := actor.Counters{EgressBytes: 2e6, ViewerSeconds: 7200, StartCount: 100, LateStartCount: test.lateStartCount}
			report := newReport(&scenario.Scenario{Duration: time.Second}, []check.Check{passed, test.check}, workload, &test.processes)
			var table strings.Builder
			if err := report.PrintTable(&table, false); err != nil {
				t.Fatal(err)
			}
			if !strings.Contains(table.String(), "egress: 1 MB per viewer-hour\n"+test.expected) ||
				report.Passed != (test.expected == "PASSED") {
				t.Errorf("passed = %v, expected %q:\n%s", report.Passed, test.expected, &table)
			}
		})
	}
}

func TestSplitCPUsStaysInsideTheAffinityMask(t *testing.T) {
	for _, test := range []struct {
		allowed, servers, generators []int
		serverCount                  int
	}{
		{[]int{4, 5, 8, 9, 10}, []int{4, 5}, []int{8, 9, 10}, 2},
		{[]int{2, 3}, []int{2}, []int{3}, 2},
		{[]int{2, 3}, []int{2, 3}, []int{2, 3}, 0},
	} {
		servers, generators, err := splitCPUs(test.allowed, test.serverCount)
		if err != nil || !slices.Equal(servers, test.servers) || !slices.Equal(generators, test.generators) {
			t.Errorf("%+v: got %v, %v, %v", test, servers, generators, err)
		}
	}
	if _, _, err := splitCPUs([]int{0}, 1); err == nil {
		t.Error("one CPU was split")
	}
}

func TestPlanGeneratorsRespectsTheDescriptorLimit(t *testing.T) {
	for _, test := range []struct{ clientCount, processCount, loopCount int }{
		{24, 1, 1}, {700, 1, 2}, {2003, 2, 4}, {10_000, 5, 3}, {200_000, 93, 1},
	} {
		if processCount, loopCount := planGenerators(test.clientCount, 14, 20_000, 0); processCount != test.processCount ||
			loopCount != test.loopCount {
			t.Errorf("%+v: got %d processes of %d loops", test, processCount, loopCount)
		}
	}
}
