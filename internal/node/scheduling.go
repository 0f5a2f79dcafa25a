package node

import (
	"os"
	"runtime"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/cpu/hugepage"
)

// coreTimeSlice lets a core that wakes preempt the relays and floor nodes on its CPU, whose slices are
// the default 3 ms. Its share of CPU time does not change.
const coreTimeSlice = 500 * time.Microsecond

// A relay asks for huge pages for this much of its heap. A worker's share holds about 4,000 viewers.
const (
	workerHeapSize     = 128 << 20
	maxAdvisedHeapSize = 512 << 20
)

// configureScheduling fits the process to a machine that it shares. journal/wake-ups.md has the measurements.
func (p *process) configureScheduling() {
	switch p.self.Role {
	case config.RoleCore:
		if err := setTimeSlice(coreTimeSlice); err != nil {
			p.logger.Debug("the kernel refused a short time slice", "error", err)
		}
	case config.RoleFloor:
		// The replicas run on one goroutine. With two processors, each message wakes a second thread that
		// finds no work, which costs more than the mesh and the store gain from it.
		if runtime.GOMAXPROCS(0) == 2 && os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(1)
		}
	case config.RoleRelay:
		if err := hugepage.AdviseHeap(min(p.self.GetWorkerCount()*workerHeapSize, maxAdvisedHeapSize)); err != nil {
			p.logger.Debug("the kernel refused huge pages", "error", err)
		}
	default:
	}
}
