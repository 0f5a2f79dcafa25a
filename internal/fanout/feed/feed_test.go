package feed

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type discardingSink struct{ stream.Sink }

func (discardingSink) HandleFrame(timeline.Instant, *wire.Frame) {}

func TestNewParentQueuesOnlyMissingAudioAndDropsItWhenReleased(t *testing.T) {
	const now = timeline.Instant(1e6)
	var clock timeline.Clock
	clock.Adjust(now, time.Hour)
	start := clock.GetClassTime(now).Add(-800 * time.Millisecond)
	buffer, merger := NewBuffer(&clock), stream.NewMerger(discardingSink{})
	for sequence := range uint32(40) {
		frame := wire.Frame{Sequence: sequence, Capture: start.Add(time.Duration(sequence) * wire.AudioFrameDuration)}
		if buffer.AddFrame(now, &frame, false); sequence != 3 && sequence != 20 && sequence < 37 {
			merger.AddFrame(now, &frame)
		}
	}
	session := stream.NewSession(now, stream.NewHost(link.Network(nil)), 1, stream.Policy{})
	feed := NewFeed(ModeViewer, buffer, &session)
	feed.Subscribe(now, &wire.Subscription{Active: true, From: merger.GetPosition(start)})
	feed.Update(now)
	if count := session.GetQueueLength(stream.TeacherAudioQueue); count != 5 {
		t.Errorf("%d frames are queued, expected the 5 that are missing", count)
	}
	feed.Subscribe(now, &wire.Subscription{})
	if count := session.GetQueueLength(stream.TeacherAudioQueue); count != 0 {
		t.Errorf("%d frames are queued after the release, expected 0", count)
	}
}
