package load

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what a process consumed.
type Usage struct {
	Name string `json:"name"`
	// CPUSeconds includes kernel time.
	CPUSeconds      float64 `json:"cpu_seconds"`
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
	return Usage{CPUSeconds: stat.CPUTime(), PeakMemoryBytes: status.VmHWM}, nil
}

// readOwnUsage needs no file descriptor, of which an overloaded generator may have none left.
func readOwnUsage() (Usage, error) {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return Usage{}, fmt.Errorf("read the process's own usage: %w", err)
	}
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return Usage{CPUSeconds: cpuTime.Seconds(), PeakMemoryBytes: uint64(usage.Maxrss) << 10}, nil //nolint:gosec // Maxrss is positive.
}

func sumCPUSeconds(usages []Usage) float64 {
	total := 0.0
	for _, usage := range usages {
		total += usage.CPUSeconds
	}
	return total
}
