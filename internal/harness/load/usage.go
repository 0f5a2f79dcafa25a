package load

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what a process consumed.
type Usage struct {
	Name string `json:"name"`
	// CPUSeconds includes KernelSeconds. For QueuedSeconds, a thread was ready and waited for a CPU.
	CPUSeconds      float64 `json:"cpu_seconds"`
	KernelSeconds   float64 `json:"kernel_seconds"`
	QueuedSeconds   float64 `json:"queued_seconds"`
	PeakMemoryBytes uint64  `json:"peak_memory_bytes"`
	// Control is set for a node that ran throughout.
	Control *ControlUsage `json:"control,omitempty"`
}

// readUsage returns the consumption of a process since it started.
func readUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("read usage of process %d: %w", pid, err)
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, fmt.Errorf("read CPU time of process %d: %w", pid, err)
	}
	status, err := process.NewStatus()
	if err != nil {
		return Usage{}, fmt.Errorf("read memory of process %d: %w", pid, err)
	}
	kernelSeconds := procfs.ProcStat{STime: stat.STime}.CPUTime()
	return Usage{CPUSeconds: stat.CPUTime(), KernelSeconds: kernelSeconds, PeakMemoryBytes: status.VmHWM}, nil
}

// readQueuedSeconds returns the time for which the present threads of a process have waited for a CPU, or 0 if that is unknown.
func readQueuedSeconds(pid int) (seconds float64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			seconds += float64(stat.WaitingNanoseconds) / 1e9
		}
	}
	return seconds
}

// addTimes adds the times of other, multiplied by sign.
func (u *Usage) addTimes(other Usage, sign float64) {
	u.CPUSeconds += sign * other.CPUSeconds
	u.KernelSeconds += sign * other.KernelSeconds
	u.QueuedSeconds += sign * other.QueuedSeconds
}

// readOwnUsage needs a file descriptor only for QueuedSeconds. An overloaded generator may have none left.
func readOwnUsage() Usage {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return Usage{
		CPUSeconds:    time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		KernelSeconds: time.Duration(usage.Stime.Nano()).Seconds(),
		QueuedSeconds: readQueuedSeconds(os.Getpid()), PeakMemoryBytes: uint64(usage.Maxrss) << 10, //nolint:gosec // Maxrss is positive.
	}
}

// readOwnUsageSince returns what this process has consumed since the reading initial.
func readOwnUsageSince(initial Usage, name string) Usage {
	usage := readOwnUsage()
	usage.Name = name
	usage.addTimes(initial, -1)
	return usage
}

func sumCPUSeconds(usages []Usage) float64 {
	total := 0.0
	for _, usage := range usages {
		total += usage.CPUSeconds
	}
	return total
}
