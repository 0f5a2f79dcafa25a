package node

import (
	"context"
	"errors"
	"io/fs"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/floor"
)

const (
	capacityCheckInterval = 100 * time.Millisecond
	// Memory is full when less than either of these is left of the runtime's limit, but never below half of it. The rest is for
	// the collector, for the snapshot or transfer of a full board, and for what is never refused.
	minFreeMemoryShare, minFreeMemorySize = 0.25, 768 << 20
	// collectionInterval makes an idle node notice that memory has been freed.
	collectionInterval = 10 * time.Second
	// A disk is full below both of these. The rest is for compactions, and for the running classes.
	minFreeDiskShare, minFreeDiskSize = 0.1, 4 << 30
)

// floorCapacity is a floor node's use of its memory and disk.
type floorCapacity struct {
	LiveHeapBytes, MemoryLimitBytes, FreeDiskBytes int64
	// MemoryFull and DiskFull are 0 or 1.
	MemoryFull, DiskFull int
}

// capacityMonitor is safe for concurrent use.
type capacityMonitor struct {
	dataDirectory string
	latest        atomic.Pointer[floorCapacity]
}

// startCapacityMonitor gives the runtime the memory limit of the process's cgroup or machine, unless GOMEMLIMIT sets one.
func (p *process) startCapacityMonitor(ctx context.Context, dataDirectory string) *capacityMonitor {
	if _, err := memlimit.Set(memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem))); err != nil {
		p.logger.Warn("cannot find the memory limit; set GOMEMLIMIT", "error", err)
	}
	monitor := &capacityMonitor{dataDirectory: dataDirectory}
	monitor.measureCapacity()
	p.startTask(ctx, monitor.run)
	return monitor
}

func (m *capacityMonitor) run(ctx context.Context) error {
	for checks, collections := time.Tick(capacityCheckInterval), time.Tick(collectionInterval); ; {
		select {
		case <-checks:
			m.measureCapacity()
		case <-collections:
			if m.latest.Load().MemoryFull != 0 {
				runtime.GC()
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *capacityMonitor) measureCapacity() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	measured := floorCapacity{LiveHeapBytes: int64(samples[0].Value.Uint64()), MemoryLimitBytes: debug.SetMemoryLimit(-1)}
	limit := float64(measured.MemoryLimitBytes)
	if reserve := min(max(minFreeMemoryShare*limit, minFreeMemorySize), limit/2); float64(measured.LiveHeapBytes) > limit-reserve {
		measured.MemoryFull = 1
	}
	// The directory does not exist before the first start. After any other error no space is known to be free.
	if usage, err := vfs.Default.GetDiskUsage(m.dataDirectory); err == nil {
		measured.FreeDiskBytes = int64(usage.AvailBytes)
		if float64(usage.AvailBytes) < min(minFreeDiskShare*float64(usage.TotalBytes), minFreeDiskSize) {
			measured.DiskFull = 1
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		measured.DiskFull = 1
	}
	m.latest.Store(&measured)
}

func (m *capacityMonitor) observeConditions() floor.Conditions {
	latest := m.latest.Load()
	return floor.Conditions{UnixSeconds: uint32(time.Now().Unix()), IsMemoryFull: latest.MemoryFull != 0, IsDiskFull: latest.DiskFull != 0}
}

func (m *capacityMonitor) getFullResource() string {
	switch latest := m.latest.Load(); {
	case latest.MemoryFull != 0:
		return "memory"
	case latest.DiskFull != 0:
		return "disk"
	default:
		return ""
	}
}
