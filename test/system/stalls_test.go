package system

import (
	"slices"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
)

const stallProbeInterval = 10 * time.Millisecond

// stall is an interval in which the machine did not run the test's process.
type stall struct{ start, end client.Instant }

// stallMonitor measures the stalls of the test's process, which no node can cause.
type stallMonitor struct {
	mutex  sync.Mutex
	stalls []stall
}

// startStallMonitor runs until the test ends.
func startStallMonitor(t *testing.T) *stallMonitor {
	monitor, probedAt := &stallMonitor{}, client.ReadClock()
	go func() {
		for t.Context().Err() == nil {
			time.Sleep(stallProbeInterval)
			now := client.ReadClock()
			if now.Sub(probedAt) > 2*stallProbeInterval {
				monitor.mutex.Lock()
				monitor.stalls = append(monitor.stalls, stall{probedAt, now})
				monitor.mutex.Unlock()
			}
			probedAt = now
		}
	}()
	return monitor
}

// listStalls returns the stalls of at least minDuration that overlap the interval from start to end.
func (m *stallMonitor) listStalls(start, end client.Instant, minDuration time.Duration) []stall {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.stalls), func(s stall) bool {
		return s.end.Sub(s.start) < minDuration || s.start > end || s.end < start
	})
}

func (m *stallMonitor) hasStall(start, end client.Instant, minDuration time.Duration) bool {
	return len(m.listStalls(start, end, minDuration)) > 0
}

// sleepExcludingStalls sleeps in steps, so that a stall shortens the nodes' share of duration by at most stallProbeInterval.
func sleepExcludingStalls(duration time.Duration) {
	for range duration / stallProbeInterval {
		time.Sleep(stallProbeInterval)
	}
}
