package bridge

import (
	"testing"
	"time"
)

func TestVideoOutlastsARoundTripOfItsEventsButNoBacklog(t *testing.T) {
	for delay, isExpected := range map[time.Duration]bool{2 * maxQueueDelay: true, 2 * maxEventDelay: false} {
		f, v := createWatchedFeed(t)
		stream := f.subscribeEvents(v)
		v.queueFrame(&packetizedFrame{isKeyframe: true, queuedAt: origin})
		stream.deliveredCount.Store(stream.queuedCount.Load())
		v.releaseVideo(origin.Add(delay))
		if isSent := v.admitFrame(origin.Add(delay), <-v.frames); isSent != isExpected {
			t.Errorf("after %v, isSent = %t", delay, isSent)
		}
	}
}
