package load

import (
	"regexp"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestReportSaysWhereTheTimeWentAndSetsLateMachinesApart(t *testing.T) {
	plan := scenario.Expand(parseScenario(t, "{enforce: [{target: T1, metrics: [teacher_audio_on_time]}]}"))
	workload, err := computeDigest(plan.Scenario)
	if err != nil {
		t.Fatal(err)
	}
	var summaries []*Summary
	for index, missedSeconds := range [][]int{nil, {2, 6}} {
		result, lateCount := recordViewer(missedSeconds...), uint64(10*index)
		machine := MachineReport{Machine: Machine{Host: "host", Roles: []string{roleViewers}}, Index: index, CPUCount: 8}
		machine.AudioFrameCount, machine.MissedAudioCount = result.Summary.CountTeacherAudio()
		machine.Mean.StolenCores, machine.Peak.StolenCores, machine.LateTimerPercent = float64(index), float64(3*index), float64(lateCount)
		summaries = append(summaries, &Summary{Workload: workload, MachineCount: 2, Result: result, Processes: ProcessReport{
			Machines: []MachineReport{machine}, Health: Health{TimerCount: 100, LateTimerCount: lateCount},
			Servers: []Usage{{Name: "relay-1", CPUSeconds: 5, KernelSeconds: 2, QueuedSeconds: 1}},
			Faults:  []fault.Record{{Name: "kill at 5s", Skipped: "no target", IsMissed: true}},
		}})
	}
	report, err := MergeSummaries(plan, summaries)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	if err := report.PrintTable(&table, false); err != nil {
		t.Fatal(err)
	}
	text := regexp.MustCompile(" +").ReplaceAllString(table.String(), " ")
	for _, expected := range []string{
		`teacher's audio to the audience \d+ 400 / - never / - never / - never / - 900`,
		`relay 2 1.00 0.60 0.40 0.20 `,
		`1 host 22.2222% 100% 10.000% .* 1.00 / 3.00 .* time stolen by the host, late generator`,
		`0: 0.00 / 0.00 1\*: 1.00 / 3.00`,
		`(?s)1 of 2 machines.* 400 / - 400 / - 400 / - 400 / - 450`,
		`the machines that kept time: FAILED: workload missed_faults`,
		`\nINCONCLUSIVE.*missed_faults`,
	} {
		if !regexp.MustCompile(expected).MatchString(text) {
			t.Errorf("the report lacks %q", expected)
		}
	}
	if t.Failed() {
		t.Log(text)
	}
}
