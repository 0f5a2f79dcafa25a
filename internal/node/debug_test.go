package node

import (
	"maps"
	"testing"
	"time"
)

func TestFlattenStatsNamesAndSumsFields(t *testing.T) {
	type socketStats struct{ SentBytes uint64 }
	type workerStats struct {
		UDP          socketStats
		ViewerCount  int
		OversizedRTP uint32
		BusyCPUTime  time.Duration
		Label        string
	}
	worker := workerStats{UDP: socketStats{100}, ViewerCount: 3, OversizedRTP: 1, BusyCPUTime: time.Second / 4}
	expected := map[string]float64{"udp_sent_bytes_total": 200, "viewer_count": 6, "oversized_rtp_total": 2, "busy_cpu_time_seconds": 0.5}
	if numbers := flattenStats([]workerStats{worker, worker}); !maps.Equal(numbers, expected) {
		t.Errorf("flattenStats = %v, expected %v", numbers, expected)
	}
}
