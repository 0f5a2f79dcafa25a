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
	passed := check.Check{Target: "T1", Metric: "audio", Passed: true, Enforced: true}
	missed := check.Check{Target: "T2", Metric: "video"}
	failed := check.Check{Target: "T9", Metric: "order", Enforced: true}
	tests := map[string]struct {
		checks    []check.Check
		processes ProcessReport
		expected  string
	}{
		"a reported miss": {[]check.Check{passed, missed}, ProcessReport{Health: Health{TimerCount: 1000, LateTimerCount: 1}}, "PASSED"},
		"a failed check":  {[]check.Check{passed, failed}, ProcessReport{}, "FAILED: T9 order"},
		"a crashed node":  {[]check.Check{passed}, ProcessReport{NodeFailure: "panic"}, "FAILED: cluster node_failure"},
		"late timers":     {[]check.Check{passed}, ProcessReport{Health: Health{TimerCount: 1000, LateTimerCount: 2}}, "VOID"},
		"one long stall":  {[]check.Check{passed}, ProcessReport{Health: Health{MaxLag: 101 * time.Millisecond}}, "VOID"},
		"one own drop":    {[]check.Check{passed}, ProcessReport{Health: Health{DropCounts: map[string]uint64{"client_receive_buffer": 1}}}, "VOID"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			report := newReport(&scenario.Scenario{Duration: time.Second}, test.checks, actor.Counters{EgressBytes: 2e6, ViewerSeconds: 7200}, &test.processes)
			var table strings.Builder
			if err := report.PrintTable(&table, false); err != nil {
				t.Fatal(err)
			}
			if !strings.Contains(table.String(), "egress: 1 MB per viewer-hour\n"+test.expected) || report.Passed != (test.expected == "PASSED") {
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
	for _, test := range []struct{ clientCount, processCount, loopCount int }{{24, 1, 1}, {700, 1, 7}, {2003, 2, 7}, {10_000, 5, 3}, {200_000, 93, 1}} {
		if processCount, loopCount := planGenerators(test.clientCount, 14, 20_000, 0); processCount != test.processCount || loopCount != test.loopCount {
			t.Errorf("%+v: got %d processes of %d loops", test, processCount, loopCount)
		}
	}
}
