package feed

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestJoinerStartsFromTheCachedKeyframeOnlyIfItCanCatchUp(t *testing.T) {
	const frameInterval, frameSize = 100 * time.Millisecond, 1800
	for name, test := range map[string]struct {
		capacity            congestion.Rate
		frameCount          uint32
		isScreen, isStarted bool
	}{
		"wide link":                   {capacity: 2000 * congestion.Kbps, frameCount: 15, isStarted: true},
		"narrow link with room":       {capacity: 800 * congestion.Kbps, frameCount: 15, isStarted: true},
		"full link":                   {capacity: 350 * congestion.Kbps, frameCount: 15},
		"full link, a young keyframe": {capacity: 350 * congestion.Kbps, frameCount: 5, isStarted: true},
		"full link, a shared screen":  {capacity: 350 * congestion.Kbps, frameCount: 15, isScreen: true, isStarted: true},
	} {
		now := timeline.Instant(1e6)
		var clock timeline.Clock
		clock.Adjust(now, time.Hour)
		buffer := NewBuffer(&clock)
		// The first 20 frames give the track its rate, and the keyframe follows them.
		for sequence := range 20 + test.frameCount {
			now = now.Add(frameInterval)
			buffer.AddFrame(now, &wire.Frame{
				Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Sequence: sequence, Capture: clock.GetClassTime(now),
				ReferenceDistance: uint16(min(sequence%20, 1)), IsScreen: test.isScreen, Payload: make([]byte, frameSize),
			}, false)
		}
		session := stream.NewSession(now, stream.NewHost(link.Network(nil)), 1, stream.Policy{Delay: 500 * time.Millisecond})
		session.Path.AssumeCapacity(test.capacity)
		feed := NewFeed(ModeViewer, buffer, &session)
		feed.Subscribe(now, &wire.Subscription{Active: true, Video: wire.AllVideo})
		feed.Update(now)
		if isStarted := feed.GetSendingVideo() != 0; isStarted != test.isStarted || feed.choice.Tracks == 0 {
			t.Errorf("%s: the track has started: %t, with the choice %+v; expected %t", name, isStarted, feed.choice, test.isStarted)
		}
	}
}
