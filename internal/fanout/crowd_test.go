package fanout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestVideoStartsSlowlyOnlyAfterACrowdOnFullCPUs(t *testing.T) {
	for load, expectedCount := range map[link.Load]int{
		{IsContended: true}:                                        1000,
		{HandshakeWait: deferringHandshakeWait}:                    1000,
		{IsContended: true, HandshakeWait: deferringHandshakeWait}: 22,
	} {
		var controller overloadController
		var classLoad channelLoad
		now, startedCount := timeline.Instant(0).Add(time.Minute), 0
		controller.load = load
		controller.updateSaturation(now, 0)
		controller.load = link.Load{}
		for range 1000 {
			if now = now.Add(time.Millisecond); controller.admitVideoStart(now, 0, &classLoad) {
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
	controller := overloadController{load: link.Load{IsContended: true, HandshakeWait: deferringHandshakeWait}}
	var classLoad channelLoad
	now, startedCount := timeline.Instant(0).Add(time.Minute), 0
	for range 5 * time.Second / controlPeriod {
		controller.updateSaturation(now, 0)
		controller.load.HandshakeWait, controller.hasDeferredStart = 0, true
		for range controlPeriod / time.Millisecond {
			for now = now.Add(time.Millisecond); controller.admitVideoStart(now, 0, &classLoad); {
				startedCount++
			}
		}
	}
	if startedCount < viewerCount {
		t.Errorf("%d videos started in 5 s, expected at least %d", startedCount, viewerCount)
	}
}
