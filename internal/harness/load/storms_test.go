package load

import (
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/scrape"
)

// makeRelayMetrics returns the metrics of a relay that answered fastCount requests within 200 ms, and slowCount within 750 ms.
func makeRelayMetrics(fastCount, slowCount float64) map[string]float64 {
	metrics := map[string]float64{}
	for index := range len(StormReport{}.AnswerDelays) {
		bound := getAnswerDelayBound(index)
		name := scrape.FormatBucketName("classroom_relay_answer_delay_seconds", bound)
		if bound >= 0.2 {
			metrics[name] += fastCount
		}
		if bound >= 0.75 {
			metrics[name] += slowCount
		}
	}
	return metrics
}

func TestEachViolationOfT22FailsItsOwnRow(t *testing.T) {
	plan := &scenario.Scenario{
		Duration: time.Minute, Faults: []scenario.Fault{{At: 40 * time.Second}},
		Classes: []scenario.Class{{Storms: []scenario.Storm{{At: 10 * time.Second, Over: 2 * time.Second}}}, {}},
	}
	delayStrokes := func(slowClassIndex int, slowAt, growth time.Duration) func(*StormReport) {
		return func(report *StormReport) {
			report.addStrokes(plan, func(classIndex int) (delays []check.StrokeDelay) {
				for at := time.Duration(0); at < plan.Duration; at += 100 * time.Millisecond {
					delay := 300 * time.Millisecond
					if classIndex == slowClassIndex && at >= slowAt && at < slowAt+time.Second {
						delay += growth
					}
					delays = append(delays, check.StrokeDelay{Submitted: at, Delay: delay})
				}
				return delays
			})
		}
	}
	addCounter := func(name string) func(*StormReport) {
		return func(report *StormReport) { report.addNode(map[string]float64{name: 3}, map[string]float64{name: 4}) }
	}
	for _, test := range []struct {
		name, failedMetric string
		change             func(*StormReport)
	}{
		{"1% of slow answers", "", func(r *StormReport) { r.addNode(makeRelayMetrics(0, 500), makeRelayMetrics(0, 510)) }},
		{"more", "relay_answer_p99", func(r *StormReport) { r.addNode(makeRelayMetrics(0, 0), makeRelayMetrics(0, 11)) }},
		{"an election", "elections", addCounter("classroom_floor_won_elections_total")},
		{"a handover", "", addCounter("classroom_floor_received_handovers_total")},
		{"a disconnection", "lost_control_connections", addCounter("classroom_mesh_disconnections_total")},
		{"a silent node", "unread_nodes", func(r *StormReport) { r.addNode(makeRelayMetrics(0, 0), nil) }},
		{"own strokes within the limit", "", delayStrokes(0, 11*time.Second, 90*time.Millisecond)},
		{"own strokes", "own_strokes_p99_growth", delayStrokes(0, 11*time.Second, 110*time.Millisecond)},
		{"other strokes", "other_strokes_p99_growth", delayStrokes(1, 11*time.Second, 60*time.Millisecond)},
		{"strokes after the fault", "", delayStrokes(0, 41*time.Second, time.Second)},
	} {
		var report, machine StormReport
		machine.addNode(makeRelayMetrics(0, 0), makeRelayMetrics(990, 0))
		report.add(&machine)
		test.change(&report)
		var failed []string
		for _, row := range report.getChecks() {
			if row.HasFailed() && row.Enforced {
				failed = append(failed, row.Metric)
			}
		}
		if expected := strings.Fields(test.failedMetric); !slices.Equal(failed, expected) {
			t.Errorf("%s: the failed rows are %v, expected %v", test.name, failed, expected)
		}
	}
}
