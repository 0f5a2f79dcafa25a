package admission

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

func TestOnlyALastingWaitForACPUSlowsHandshakes(t *testing.T) {
	const tickCount = int(time.Second / TickInterval)
	for name, test := range map[string]struct {
		firstDelay, laterDelay time.Duration
		minCount, maxCount     int
	}{
		"free CPUs": {0, TickInterval / 50, 900, 1100},
		"one stall": {time.Second, 0, 900, 1100},
		"full CPUs": {TickInterval / 5, TickInterval / 5, 100, 200},
	} {
		now, wakeDelay, startedCount := timeline.Instant(1), test.firstDelay, 0
		queue := NewQueue[int](now, time.Millisecond)
		for index := range 2000 {
			queue.Add(now, index, PriorityMedia).IsReady = true
		}
		for range tickCount {
			now = now.Add(TickInterval)
			queue.RecordWakeDelay(now, wakeDelay)
			queue.RecordBusyTime(now, 0)
			queue.Advance(now, 100, func(int) { startedCount++ })
			wakeDelay += test.laterDelay
		}
		if startedCount < test.minCount || startedCount > test.maxCount {
			t.Errorf("%s: %d handshakes started in a second, expected %d to %d", name, startedCount, test.minCount, test.maxCount)
		}
	}
}
