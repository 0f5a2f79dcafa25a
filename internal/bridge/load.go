package bridge

import (
	"fmt"
	"time"
)

const (
	// viewerCoreShare is the CPU that a viewer of the best layer takes. It is reserved even while the class sends nothing.
	viewerCoreShare = 1.0 / 300
	// maxCPUShare leaves room for keyframes, speakers, joins and uploads.
	maxCPUShare = 0.7
	// maxViewerCount bounds the memory of the viewers, and the packets of their one socket.
	maxViewerCount = 2000
	// The gateway is saturated while more than maxLateShare of the viewers are late, whatever the resource.
	maxLateShare = 0.05
	loadInterval = time.Second
	// loadWeight averages the CPU time over two keyframe intervals.
	loadWeight = 0.25
)

// loadMeter admits viewers by the gateway's load.
type loadMeter struct {
	coreCount float64
	// usedCores and measuredCount are averages over the same time, so the viewers beyond measuredCount are not in usedCores yet.
	usedCores, measuredCount float64
	lateCount                int
}

func (m *loadMeter) addSample(usedCores float64, connectedCount, lateCount int) {
	m.usedCores += (usedCores - m.usedCores) * loadWeight
	m.measuredCount += (float64(connectedCount) - m.measuredCount) * loadWeight
	m.lateCount = lateCount
}

// admitViewer returns why there is no room for one more than viewerCount, or nil.
func (m *loadMeter) admitViewer(viewerCount int) error {
	count := float64(viewerCount + 1)
	expectedCores := max(count*viewerCoreShare, m.usedCores+(count-m.measuredCount)*viewerCoreShare)
	switch {
	case viewerCount >= maxViewerCount:
		return fmt.Errorf("it has reached its limit of %d viewers", maxViewerCount)
	case expectedCores > maxCPUShare*m.coreCount:
		return fmt.Errorf("with more than %d viewers it would use over %.0f%% of its CPU", viewerCount, 100*maxCPUShare)
	case float64(m.lateCount) > maxLateShare*count:
		return fmt.Errorf("it is late for %d of its %d viewers", m.lateCount, viewerCount)
	default:
		return nil
	}
}

// countViewers needs s.mutex. It includes the viewers who are still connecting.
func (s *Server) countViewers() (count int) {
	for _, f := range s.feeds {
		count += f.referenceCount
	}
	return count
}

func (s *Server) measureLoad() {
	cpuTime, sampledAt := s.config.GetCPUTime(), time.Now()
	for ticks := time.Tick(loadInterval); ; {
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
		previousTime, previousAt := cpuTime, sampledAt
		cpuTime, sampledAt = s.config.GetCPUTime(), time.Now()
		connectedCount, lateCount := 0, 0
		s.mutex.Lock()
		for _, f := range s.feeds {
			connectedCount, lateCount = connectedCount+int(f.connectedCount.Load()), lateCount+int(f.lateCount.Load())
		}
		s.load.addSample((cpuTime-previousTime).Seconds()/sampledAt.Sub(previousAt).Seconds(), connectedCount, lateCount)
		s.mutex.Unlock()
	}
}
