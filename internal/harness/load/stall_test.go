package load

import (
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const millisecond = time.Millisecond

func TestStallIsOver50MsStolenFromOneCPU(t *testing.T) {
	var machine MachineReport
	readings := []stealReading{
		{},
		{0, []float64{7, 9}},
		{100 * millisecond, []float64{7.05, 9.05}},
		{200 * millisecond, []float64{7.05, 9.11}},
	}
	for index := range readings[1:] {
		machine.addStall(readings[index], readings[index+1])
	}
	if expected := []Stall{{40 * millisecond, 200 * millisecond, 60 * millisecond}}; !slices.Equal(machine.Stalls, expected) {
		t.Errorf("stalls = %v, expected %v", machine.Stalls, expected)
	}
}

// recordViewer returns the result of a viewer who misses the teacher's frames that were captured in missedSeconds.
func recordViewer(missedSeconds ...int) *actor.Result {
	media := synth.GetReferenceMedia()
	record, summary := check.NewClassRecord("physics", media), new(check.Summary)
	teacher := check.NewRecorder(check.RecorderConfig{Class: record, Summary: new(check.Summary), Author: 1, Teacher: true})
	viewer := check.NewRecorder(check.RecorderConfig{Class: record, Summary: summary, Author: 2, Link: check.Link{Class: "clean"}})
	end := timeline.Instant(0).Add(10 * time.Second)
	for source := synth.NewAudioSource(media.Audio, synth.Origin{Author: 1}, 1, 1); source.GetDeadline() < end; {
		frame := source.GenerateFrame()
		teacher.RecordPublished(frame, wire.StreamID{}, true)
		if !slices.Contains(missedSeconds, int(frame.Capture.Sub(0)/time.Second)) {
			viewer.PlayAudio(frame.Capture.Add(400*millisecond), &wire.Frame{Payload: frame.Payload}, 1)
		}
	}
	viewer.Leave(end)
	viewer.Finish()
	return &actor.Result{Summary: summary}
}

func parseScenario(t *testing.T, checks string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("duration: 10s\nclasses: [{name: physics, viewers: 2}]\nchecks: " + checks + "\n"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func findRow(checks []check.Check, metric string) check.Check {
	return checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == metric })]
}

func TestMissesInAStallAreCountedApartAndStayInTheTotal(t *testing.T) {
	plan := scenario.Expand(parseScenario(t, "{enforce: [{target: T1, metrics: [teacher_audio_on_time]}]}"))
	workload, err := computeDigest(plan.Scenario)
	if err != nil {
		t.Fatal(err)
	}
	// Both machines have a viewer who misses 50 frames in each of two seconds. The second machine stalls after the first.
	for expected, upstreamClasses := range map[uint64][]string{50: nil, 100: {"physics"}} {
		var summaries []*Summary
		for _, machine := range []MachineReport{{}, {
			Index: 1, UpstreamClasses: upstreamClasses, Stalls: []Stall{{3000 * millisecond, 3200 * millisecond, 80 * millisecond}},
		}} {
			processes := ProcessReport{Machines: []MachineReport{machine}}
			summaries = append(summaries, &Summary{Workload: workload, MachineCount: 2, Result: recordViewer(2, 6), Processes: processes})
		}
		report, err := MergeSummaries(plan, summaries)
		if err != nil {
			t.Fatal(err)
		}
		row := findRow(report.Checks, "teacher_audio_on_time")
		if row.StallMissCount != expected || row.Value != 100*float64(row.SampleCount-200)/float64(row.SampleCount) || report.Passed {
			t.Errorf("expected a failure with %d of 200 misses in the stall: %+v", expected, row)
		}
		var table strings.Builder
		if err := report.PrintTable(&table, false); err != nil || !strings.Contains(table.String(), "machine 1 stalled for 80ms at 3.12s") {
			t.Errorf("the table does not mark the stall (%v):\n%s", err, &table)
		}
	}
}
