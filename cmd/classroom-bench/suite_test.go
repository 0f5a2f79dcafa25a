package main

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
)

const viewersOnlyScenario = `
duration: 4s
cluster: {regions: [west], cores: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 4, joins: [{at: 0s, share: 1}]}]
suite: {seeds: 2, viewers: 3}
checks: {enforce: [{target: safety}]}
`

func readJSON(t *testing.T, path string, value any) {
	t.Helper()
	encoding, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoding, value)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func findReported(report *load.Report, metric string) check.Check {
	return report.Reported[slices.IndexFunc(report.Reported, func(c check.Check) bool { return c.Metric == metric })]
}

func TestSeedsArePooled(t *testing.T) {
	t.Parallel()
	for expectedCount, arguments := range map[uint64][]string{8: {"run", "--seeds", "2"}, 6: {"sim", "--suite"}} {
		path := filepath.Join(t.TempDir(), "report.json")
		output, exitCode := runBench(t, append(arguments, writeScenario(t, viewersOnlyScenario), "--seed", "5", "--report", path)...)
		var suite load.Suite
		readJSON(t, path, &suite)
		if len(suite.Runs) != 2 || suite.Runs[0].Seed != 5 || suite.Runs[1].Seed != 6 || suite.Passed != (exitCode == 0) ||
			!suite.Passed && !suite.Pooled.Void || findReported(suite.Pooled, "join_p99").SampleCount != expectedCount {
			t.Errorf("%v: expected the %d joins of seeds 5 and 6:\n%s", arguments, expectedCount, output)
		}
	}
}

// findGenerator returns the ID of the generator process that parent has started.
func findGenerator(t *testing.T, parent int) int {
	t.Helper()
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		stat, _ := process.Stat()
		if arguments, _ := process.CmdLine(); stat.PPID == parent && slices.Contains(arguments, "generate") {
			return process.PID
		}
	}
	t.Fatalf("process %d has no generator", parent)
	return 0
}

// The generator is stopped while it should join a viewer and publish. Its clients could replay that time as if they
// had been punctual.
func TestStalledGeneratorImprovesNoFigure(t *testing.T) {
	t.Parallel()
	const stall = 2 * time.Second
	path := filepath.Join(t.TempDir(), "report.json")
	command := exec.CommandContext(
		t.Context(),
		filepath.Join(binaryDirectory, "classroom-bench"),
		"run",
		"--report",
		path,
		writeScenario(t, `
duration: 12s
cluster: {regions: [west], cores: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 12, joins: [{at: 0s, share: 1}, {at: 5500ms, over: 3s, share: 2}]}]
`),
	)
	progress, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "5s of") {
			generator := findGenerator(t, command.Process.Pid)
			stopErr := syscall.Kill(generator, syscall.SIGSTOP)
			time.Sleep(stall)
			if err := syscall.Kill(generator, syscall.SIGCONT); err != nil || stopErr != nil {
				t.Fatal(stopErr, err)
			}
		}
	}
	_ = command.Wait() // The report has the outcome.
	var report load.Report
	readJSON(t, path, &report)
	// No frame of the stall's first second can reach the 4 early viewers in time.
	audio, minMissCount := findReported(&report, "teacher_audio_on_time"), 4*45.0
	if missCount := (1 - audio.Value/100) * float64(audio.SampleCount); missCount < minMissCount {
		t.Errorf("%.0f frames missed, expected at least %.0f: %+v", missCount, minMissCount, audio)
	}
	if lag := report.Processes.Health.MaxLag; !report.Void || report.Workload.LateStartCount == 0 || lag < stall/2 {
		t.Errorf("%d late starts, a lag of %v: %s", report.Workload.LateStartCount, lag, report.FormatVerdict())
	}
}
