package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
)

// binaryDirectory holds classroom and classroom-bench.
var binaryDirectory string

func TestMain(m *testing.M) {
	err := localcluster.ClearEnvironment()
	if err != nil {
		panic(err)
	}
	if binaryDirectory, err = os.MkdirTemp("", "classroom-bench-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, ".", "../classroom").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

func runBench(t *testing.T, arguments ...string) (output string, exitCode int) {
	t.Helper()
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "classroom-bench"), arguments...)
	combined, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return string(combined), command.ProcessState.ExitCode()
}

// runForReport also checks that the exit code agrees with the report. It logs the command's output.
func runForReport(t *testing.T, arguments ...string) *load.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	output, exitCode := runBench(t, append(arguments, "--report", path)...)
	t.Log(output)
	var report load.Report
	encoding, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoding, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	if report.Passed != (exitCode == 0) {
		t.Errorf("passed = %v, but the exit code is %d", report.Passed, exitCode)
	}
	return &report
}

// requireCorrectness ignores the generator's lag, which depends on what else the machine runs, and
// requires samples of each of metrics.
func requireCorrectness(t *testing.T, report *load.Report, metrics ...string) {
	t.Helper()
	for _, c := range report.Checks {
		if (c.HasFailed() || !c.Passed && c.SampleCount > 0) && c.Target != "generator" {
			t.Errorf("%s %s (%s) = %v, expected %s %v", c.Target, c.Metric, c.Scope, c.Value, c.Comparison, c.Limit)
		}
	}
	all := slices.Concat(report.Checks, report.Reported)
	for _, metric := range metrics {
		rows := slices.DeleteFunc(slices.Clone(all), func(c check.Check) bool { return c.Metric != metric || c.SampleCount == 0 })
		if len(rows) == 0 || slices.ContainsFunc(rows, func(c check.Check) bool { return !c.Passed }) {
			t.Errorf("%s = %+v, expected samples and no failure", metric, rows)
		}
	}
}

func writeScenario(t *testing.T, source string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSmallLessonOnRealProcesses(t *testing.T) {
	t.Parallel()
	report := runForReport(t, "run", "../../scenarios/lesson-small.yaml", "--generators", "2")
	requireCorrectness(t, report, "corrupt_frames", "broken_references", "doubled_frames", "own_voice_frames")
	if p := report.Processes; len(p.Generators) != 2 || p.Joins.JoinedCount != report.ViewerCount+2 ||
		report.EgressBytesPerViewerHour == 0 {
		t.Errorf("processes = %+v, egress = %v", p, report.EgressBytesPerViewerHour)
	}
	for _, server := range report.Processes.Servers {
		if server.PeakMemoryBytes == 0 {
			t.Errorf("%s was not measured", server.Name)
		}
	}
}

// The scenario's other rows have limits in time, which depend on what else the machine runs.
func TestRecordingOnRealProcesses(t *testing.T) {
	t.Parallel()
	report := runForReport(t, "run", "../../scenarios/recording.yaml", "--viewers", "10")
	requireCorrectness(t, &load.Report{Reported: report.Checks},
		"recording_missing_audio", "recording_missing_events", "recording_wrong_content", "recording_unmarked_gaps")
}

func TestAuditReadsTheEventsBeforeTheFirstJoinFromTheRecording(t *testing.T) {
	t.Parallel()
	report := runForReport(t, "run", writeScenario(t, `
duration: 8s
cluster: {cores: 1, relays_per_region: 1, recorders: 1}
classes: [{viewers: 1, start: 4s, stage: {interval: 0s}}]
`))
	requireCorrectness(t, &load.Report{Reported: report.Checks}, "inconsistent_snapshots")
}

func TestFaultsHitRealProcesses(t *testing.T) {
	t.Parallel()
	report := runForReport(t, "run", writeScenario(t, `
duration: 10s
cluster: {cores: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - {viewers: 4, joins: [{at: 0s, share: 1}]}
faults:
  - {at: 1s, action: kill, target: {role: gateway, region: east}}
  - {at: 4s, action: pause, duration: 1s, target: {role: relay, select: busiest}}
  - {at: 5s, action: restart, duration: 500ms, target: {role: floor}}
checks:
  enforce: [{target: T9}]
  optional: [stage_violations]
`))
	requireCorrectness(t, report)
	for index, prefix := range []string{"kill gateway-2", "pause relay-", "restart floor-"} {
		if faults := report.Processes.Faults; len(faults) != 3 || !strings.HasPrefix(faults[index].Name, prefix) {
			t.Fatalf("faults = %+v, expected %q at index %d", faults, prefix, index)
		}
	}
	if !slices.ContainsFunc(report.Reported, func(c check.Check) bool { return strings.HasSuffix(c.Window, "bystanders") }) {
		t.Error("no result covers the time after a fault")
	}
}

func TestRunningClusterAndFailedCheck(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: filepath.Join(binaryDirectory, "classroom")})
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	}()
	if err := cluster.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	path := writeScenario(t, "duration: 4s\nclasses: [{viewers: 2, joins: [{at: 0s, share: 1}]}]\nchecks: {min_promotions: 1}\n")
	report := runForReport(t, "run", path, "--cluster", cluster.ConfigPath, "--seed", "7")
	hasFailed := slices.ContainsFunc(report.Checks, func(c check.Check) bool { return c.Metric == "promotions" && !c.Passed })
	if report.Passed || report.Seed != 7 || report.Processes.Joins.JoinedCount != 3 || !hasFailed {
		t.Errorf("seed %d, joins %+v: %s", report.Seed, report.Processes.Joins, report.FormatVerdict())
	}
	if classes, err := cluster.GetAdminClient().ListClasses(t.Context()); err != nil || len(classes) > 0 {
		t.Errorf("classes after the run = %v, %v", classes, err)
	}
}

func TestSimulatedRunIsReported(t *testing.T) {
	t.Parallel()
	report := runForReport(t, "sim", "../../scenarios/lesson-small.yaml", "--viewers", "12")
	if !report.Passed || report.ViewerCount != 12 || report.Processes != nil {
		t.Errorf("%d viewers: %s", report.ViewerCount, report.FormatVerdict())
	}
}

func TestBadInputIsNamed(t *testing.T) {
	const lesson = "../../scenarios/lesson-small.yaml"
	for expected, arguments := range map[string][]string{
		"line 2: classes[0].viewers: 0": {"run", writeScenario(t, "classes:\n  - viewers: 0\n")},
		"missing.yaml":                  {"sim", "missing.yaml"},
		"--binary":                      {"run", lesson, "--binary", "./missing"},
		"--report":                      {"run", lesson, "--report", "missing/report.json"},
		"--viewers is -1":               {"sim", lesson, "--viewers=-1"},
		"cluster.cpus":                  {"capacity", lesson},
	} {
		if output, exitCode := runBench(t, arguments...); exitCode == 0 || !strings.Contains(output, expected) {
			t.Errorf("%q exits with %d and lacks %q:\n%s", arguments, exitCode, expected, output)
		}
	}
}
