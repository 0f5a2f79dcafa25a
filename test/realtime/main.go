// Command realtime runs a command whose tests have limits in real time, and watches the machine for stalls meanwhile.
// A run with a stall shows nothing about the product, whether its tests have passed or not.
//
// The exit status is 0 for a pass, 1 for a failure and 3 for an inconclusive run.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	probeInterval = 10 * time.Millisecond
	// maxProbeDelay is the longest wait for a CPU that is no stall. Longer ones make speech on stage late.
	maxProbeDelay = 100 * time.Millisecond

	exitPassed       = 0
	exitFailed       = 1
	exitInconclusive = 3
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: realtime COMMAND [ARGUMENT...]")
	}
	command := exec.Command(os.Args[1], os.Args[2:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), "CLASSROOM_REALTIME=true")
	var commandError error
	longestDelay, err := measureLongestDelay(func() { commandError = command.Run() })
	if err != nil {
		log.Fatal(err)
	}
	status, verdict := evaluateRun(commandError, longestDelay)
	fmt.Println(verdict)
	os.Exit(status)
}

func evaluateRun(commandError error, longestDelay time.Duration) (exitStatus int, verdict string) {
	delay := longestDelay.Round(time.Millisecond)
	switch {
	case longestDelay > maxProbeDelay:
		return exitInconclusive, fmt.Sprintf("INCONCLUSIVE: a CPU stalled for %v, and the limit is %v. The command's error is %v.",
			delay, maxProbeDelay, commandError)
	case commandError != nil:
		return exitFailed, fmt.Sprintf("FAILED: %v. The longest wait for a CPU was %v.", commandError, delay)
	}
	return exitPassed, fmt.Sprintf("PASSED. The longest wait for a CPU was %v.", delay)
}

// measureLongestDelay calls run, and returns how late a sleeping thread woke meanwhile, on the worst of the process's CPUs.
// A host can suspend one CPU of a virtual machine alone, so each CPU has its own thread.
func measureLongestDelay(run func()) (time.Duration, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, fmt.Errorf("read the CPU affinity: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	var mutex sync.Mutex
	var longestDelay time.Duration
	var probeErrors error
	for cpu, probeCount, startedAt := 0, 0, time.Now(); probeCount < allowed.Count(); cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		probeCount++
		probes.Go(func() {
			delay, err := probeCPU(ctx, cpu, startedAt)
			mutex.Lock()
			defer mutex.Unlock()
			longestDelay, probeErrors = max(longestDelay, delay), errors.Join(probeErrors, err)
		})
	}
	run()
	cancel()
	probes.Wait()
	return longestDelay, probeErrors
}

// probeCPU sleeps repeatedly on cpu until ctx ends, and returns the longest delay of a wake-up since wokeAt.
func probeCPU(ctx context.Context, cpu int, wokeAt time.Time) (longestDelay time.Duration, err error) {
	// The thread stays locked, so it ends with this goroutine and no other goroutine inherits its affinity.
	runtime.LockOSThread()
	var affinity unix.CPUSet
	affinity.Set(cpu)
	if err := unix.SchedSetaffinity(0, &affinity); err != nil {
		return 0, fmt.Errorf("bind a thread to CPU %d: %w", cpu, err)
	}
	for isRunning := true; isRunning; isRunning = ctx.Err() == nil {
		time.Sleep(probeInterval)
		now := time.Now()
		longestDelay, wokeAt = max(longestDelay, now.Sub(wokeAt)-probeInterval), now
	}
	return longestDelay, nil
}
