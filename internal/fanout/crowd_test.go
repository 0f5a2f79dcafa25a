package fanout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const crowdWait = 250 * time.Millisecond

func TestVideoStartsSlowlyOnlyAfterACrowdOnFullCPUs(t *testing.T) {
	for load, expectedCount := range map[link.Load]int{
		{IsContended: true}:                           1000,
		{HandshakeWait: crowdWait}:                    1000,
		{IsContended: true, HandshakeWait: crowdWait}: 22,
	} {
		var controller overloadController
		var classLoad channelLoad
		now, startedCount := timeline.Instant(0).Add(time.Minute), 0
		controller.transport = load
		controller.starts.finishPeriod(now, &controller.loadMeter)
		controller.transport = link.Load{}
		for range 1000 {
			if now = now.Add(time.Millisecond); controller.starts.admitStart(now, 0, &controller.loadMeter, &classLoad.videoStarts) {
				startedCount++
			}
		}
		if startedCount != expectedCount {
			t.Errorf("after the load %+v, %d videos started in a second, expected %d", load, startedCount, expectedCount)
		}
	}
}

func TestVideoOfACrowdReturnsWithinFiveSecondsOnFullCPUs(t *testing.T) {
	const viewerCount = 3000
	var controller overloadController
	controller.transport = link.Load{IsContended: true, HandshakeWait: crowdWait}
	var classLoad channelLoad
	now, startedCount := timeline.Instant(0).Add(time.Minute), 0
	for range 5 * time.Second / controlPeriod {
		controller.starts.finishPeriod(now, &controller.loadMeter)
		controller.transport.HandshakeWait, controller.hasDeferredStart = 0, true
		for range controlPeriod / time.Millisecond {
			for now = now.Add(time.Millisecond); controller.starts.admitStart(now, 0, &controller.loadMeter, &classLoad.videoStarts); {
				startedCount++
			}
		}
	}
	if startedCount < viewerCount {
		t.Errorf("%d videos started in 5 s, expected at least %d", startedCount, viewerCount)
	}
}
