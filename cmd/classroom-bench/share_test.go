package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
)

// prepareShares returns the arguments of one share for each of machines, which are ROLES[,REGION], on loopback addresses that no
// other test uses, and the summaries' paths.
func prepareShares(t *testing.T, scenarioPath string, machines []string, flags ...string) (commands [][]string, summaries []string) {
	t.Helper()
	directory, network := t.TempDir(), fmt.Sprintf("127.%d.%d", 128+rand.IntN(100), rand.IntN(256))
	prepared := filepath.Join(directory, "prepared")
	if output, exitCode := runBench(t, "prepare", scenarioPath, prepared); exitCode != 0 {
		t.Fatal(output)
	}
	arguments := append([]string{"share", scenarioPath, "--prepared", prepared}, flags...)
	for index, machine := range machines {
		arguments = append(arguments, fmt.Sprintf("%s.%d,%s", network, index+1, machine))
		summaries = append(summaries, filepath.Join(directory, fmt.Sprintf("summary-%d.json.gz", index)))
	}
	for index := range machines {
		commands = append(commands, slices.Concat(arguments, []string{"--index", strconv.Itoa(index), "--summary", summaries[index]}))
	}
	return commands, summaries
}

// runShares runs the result of prepareShares, and returns the summaries' paths.
func runShares(t *testing.T, scenarioPath string, machines []string, flags ...string) []string {
	t.Helper()
	commands, summaries := prepareShares(t, scenarioPath, machines, flags...)
	var group sync.WaitGroup
	for index := range machines {
		group.Go(func() {
			output, exitCode := runBench(t, commands[index]...)
			if exitCode != 0 {
				t.Errorf("machine %d exits with %d:\n%s", index, exitCode, output)
			}
		})
	}
	if group.Wait(); t.Failed() {
		t.FailNow()
	}
	return summaries
}

func TestSharesAgreeOnFaultsAndMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `
duration: 9s
cluster: {cores: 1, floors: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - {viewers: 7, joins: [{at: 0s, share: 1}], storms: [{at: 2s, share: 1, hold: 0s}], stage: {interval: 0s}}
faults:
  - {at: 5s, action: kill, target: {role: relay, select: busiest}}
checks:
  enforce: [{target: T9}]
  optional: [stage_violations]
`)
	summaries := runShares(t, path, []string{"gateway+floor+core+teachers", "relay+viewers", "relay+viewers"}, "--local-relays")
	page := filepath.Join(t.TempDir(), "report.html")
	report := runForReport(t, slices.Concat([]string{"merge", path, "--html", page}, summaries)...)
	requireCorrectness(t, report, "corrupt_frames", "doubled_frames", "hand_queue_errors", "event_request_mismatches")
	p := report.Processes
	if len(p.Machines) != 3 || len(p.Servers) != 8 || p.Joins.JoinedCount != 8 || p.ClockError <= 0 || len(p.Faults) != 1 {
		t.Fatalf("processes = %+v", p)
	}
	countViewers := func(cohort string) (count uint64) {
		for _, c := range report.Reported {
			if c.Metric == "viewers_on_time" && c.Class == "" && strings.HasSuffix(c.Window, cohort) {
				count += c.SampleCount
			}
		}
		return count
	}
	// Both machines with viewers have announced the same fault, and its viewers have played on.
	affected := report.Series[len(report.Series)-1]
	if total := countViewers(p.Faults[0].Name+": affected") + countViewers(p.Faults[0].Name+": bystanders"); total != 7 ||
		countViewers("affected") == 0 ||
		!slices.ContainsFunc(affected.Points, func(point check.SeriesPoint) bool { return point.OnTimePercent > 0 }) {
		t.Errorf("%d viewers are evaluated after %q, expected 7; series = %+v", total, p.Faults[0].Name, affected)
	}
	if content, err := os.ReadFile(page); err != nil || !strings.Contains(string(content), p.Faults[0].Name) ||
		!strings.Contains(string(content), "<polyline") {
		t.Errorf("the HTML report lacks the fault or a plot: %v", err)
	}
	for expected, arguments := range map[string][]string{
		"the summaries of the machines [2] are missing": summaries[:2],
		"machine 1 has two summaries":                   append(slices.Clone(summaries), summaries[1]),
		"ran another scenario":                          append(slices.Clone(summaries), "--seed", "2"),
		"expected 0 to 9":                               append(slices.Clone(summaries), "--fault", "1000=early"),
		"read summary":                                  {path},
	} {
		if output, exitCode := runBench(
			t,
			append([]string{"merge", path}, arguments...)...); exitCode == 0 ||
			!strings.Contains(output, expected) {
			t.Errorf("merge exits with %d and lacks %q:\n%s", exitCode, expected, output)
		}
	}
}

func TestShareWhoseNodesCannotStartEndsTheOthers(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, "duration: 9s\ncluster: {regions: [west], cores: 1, floors: 1, relays_per_region: 2}\nclasses: [{viewers: 2}]")
	commands, _ := prepareShares(t, path, []string{"gateway+floor+core+teachers+viewers", "relay", "relay"})
	commands[2] = append(commands[2], "--binary", "false")
	var group sync.WaitGroup
	for index, command := range commands[:2] {
		group.Go(func() {
			if output, exitCode := runBench(t, command...); exitCode == 0 || !strings.Contains(output, "machine 2 has failed") {
				t.Errorf("machine %d exits with %d:\n%s", index, exitCode, output)
			}
		})
	}
	runBench(t, commands[2]...)
	group.Wait()
}

func TestSharesShowSlidesEndAClassAndRestartADrainedNode(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `
duration: 15s
cluster: {regions: [west], cores: 1, floors: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - {viewers: 2, joins: [{at: 0s, share: 1}], slide_interval: 6s, end: 12s, stage: {interval: 0s}}
faults:
  - {at: 2s, action: drain, duration: 100ms, target: {name: relay-1}}
  - {at: 13s, action: pause, duration: 100ms, target: {name: relay-1}}
`)
	summaries := runShares(t, path, []string{"gateway+floor+core+teachers+viewers", "relay"})
	report := runForReport(t, slices.Concat([]string{"merge", path}, summaries)...)
	requireCorrectness(t, report, "event_request_mismatches")
	if p := report.Processes; report.Workload.SlideCount != 3 || len(p.Faults) != 2 || p.NodeFailure != "" {
		t.Errorf("workload = %+v and processes = %+v, expected a slide at each client and both faults", report.Workload, p)
	}
}

func TestExternalFaultIsEvaluatedButNotInjected(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `
duration: 6s
cluster: {regions: [west], cores: 1, floors: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - {viewers: 2, joins: [{at: 0s, share: 1}]}
faults:
  - {at: 2s, action: kill, target: {name: relay-1}}
`)
	summaries := runShares(t, path, []string{"gateway+floor+core+teachers+viewers,west", "relay,west"}, "--external-faults")
	start := runForReport(t, "merge", path, summaries[0], summaries[1]).Processes.Start
	report := runForReport(t, "merge", path, summaries[0], "--fault",
		fmt.Sprintf("%.3f=lost, for good", float64(start.UnixMilli()+2500)/1000))
	p, last := report.Processes, report.Series[len(report.Series)-1]
	if !slices.Equal(p.LostMachines, []int{1}) || len(p.Marks) != 1 || p.Marks[0].Name != "lost, for good" || p.Marks[0].Seconds < 2.49 ||
		p.Marks[0].Seconds > 2.51 {
		t.Errorf("lost machines = %v, marks = %+v", p.LostMachines, p.Marks)
	}
	if last.Window == "" ||
		!slices.ContainsFunc(last.Points, func(point check.SeriesPoint) bool { return point.Second >= 3 && point.OnTimePercent > 0 }) {
		t.Errorf("series = %+v, expected audio through the only relay after its planned death", last)
	}
}

func TestRecordersOnOtherMachinesAreAudited(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `
duration: 6s
cluster: {cores: 1, floors: 1, relays_per_region: 1, recorders: 2}
links: {clean: 1}
classes: [{viewers: 2, joins: [{at: 0s, share: 1}], stage: {interval: 0s}}]
checks:
  enforce: [{target: T9}]
  optional: [stage_violations]
`)
	summaries := runShares(t, path, []string{"gateway+floor+core+relay+teachers", "recorder+viewers", "recorder"})
	requireCorrectness(t, runForReport(t, slices.Concat([]string{"merge", path}, summaries)...), "recording_missing_audio")
}

func TestRelaysEnrolOnSeveralMachines(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `
duration: 14s
cluster: {regions: [west], cores: 1, floors: 1, relays_per_region: 2}
links: {clean: 1}
classes: [{viewers: 2, stage: {interval: 0s}}]
fleet: [{at: 1s, enrolled_relays_per_region: 3}]
`)
	summaries := runShares(t, path, []string{"gateway+floor+core+teachers+viewers,west", "relay,west", "relay,west"})
	summary, err := load.LoadSummary(summaries[0])
	if err != nil {
		t.Fatal(err)
	}
	if steps := summary.Processes.Fleet; len(steps) != 1 || steps[0].ResizedSeconds == math.MaxInt32 {
		t.Errorf("fleet steps = %+v, expected one after which the gateway lists five live relays", steps)
	}
}
