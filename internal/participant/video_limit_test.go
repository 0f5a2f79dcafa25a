package participant

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

func TestVideoReturnsOnALossyLinkUnlessItHadFilledAQueue(t *testing.T) {
	for drainedDelay, expectsVideo := range map[time.Duration]bool{0: true, 2 * minQueueDelay: false} {
		var limit videoLimit
		var now timeline.Instant
		sample := receptionSample{transit: 300 * time.Millisecond}
		runPeriods := func(periodCount int, missedCount uint32) {
			for range periodCount {
				sample.packetCount, sample.lostCount, sample.shardCount = sample.packetCount+30, sample.lostCount+10, sample.shardCount+5
				sample.missedCount, now = sample.missedCount+missedCount, now.Add(starvationPeriod)
				limit.finishPeriod(now, sample, 1)
			}
		}
		if runPeriods(starvedPeriodLimit, 25); limit.removedCount == 0 {
			t.Fatalf("video continues after %d starved periods", starvedPeriodLimit)
		}
		sample.transit -= drainedDelay
		runPeriods(4, 0)
		if hasVideo := limit.removedCount == 0; hasVideo != expectsVideo {
			t.Errorf("transit time fell by %v: hasVideo = %t, expected %t", drainedDelay, hasVideo, expectsVideo)
		}
	}
}
