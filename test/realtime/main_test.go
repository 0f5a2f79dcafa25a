package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestRunWithAStallNeverPasses(t *testing.T) {
	failure := errors.New("exit status 1")
	for _, run := range []struct {
		commandError   error
		longestDelay   time.Duration
		expectedStatus int
	}{
		{nil, maxProbeDelay, exitPassed},
		{failure, maxProbeDelay, exitFailed},
		{nil, maxProbeDelay + time.Millisecond, exitInconclusive},
		{failure, maxProbeDelay + time.Millisecond, exitInconclusive},
	} {
		if status, verdict := evaluateRun(run.commandError, run.longestDelay); status != run.expectedStatus {
			t.Errorf("%+v gives status %d and %q", run, status, verdict)
		}
	}
}

func TestPauseOfTheProcessIsMeasured(t *testing.T) {
	script := fmt.Sprintf("kill -STOP %[1]d; sleep 0.3; kill -CONT %[1]d", os.Getpid())
	delay, err := measureLongestDelay(func() {
		if err := exec.CommandContext(t.Context(), "sh", "-c", script).Run(); err != nil {
			t.Error(err)
		}
	})
	if err != nil || delay <= maxProbeDelay {
		t.Errorf("delay = %v and error = %v after a pause of 300 ms, expected over %v", delay, err, maxProbeDelay)
	}
}
