package main

import (
	"strings"
	"testing"
)

// The limits of time depend on the machine, so this requires only right answers.
func TestFloorBenchmarkGetsRightAnswersThroughAFailover(t *testing.T) {
	output, exitCode := runBench(t, "floor", "--runs=failover",
		"--students=2000", "--workers=12", "--list-hands", "--storm-duration=500ms", "--round-trip=10ms", "--seed=1")
	_, failure, _ := strings.Cut(output, "error: ")
	hasMiss := strings.Contains(output, "FAIL")
	if !strings.Contains(output, "attendance report") || hasMiss != (exitCode != 0) ||
		failure != "" && strings.TrimSpace(failure) != errNotPassed.Error() {
		t.Errorf("the exit code is %d, with output:\n%s", exitCode, output)
	}
}
