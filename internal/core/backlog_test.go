package core

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type lastMessageMesh struct{ message []byte }

func (m *lastMessageMesh) Send(_ link.Address, message []byte) { m.message = message }

func TestBacklogKeepsAudioBeforeAnyRecorderHasAsked(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{recording.BacklogDuration - time.Second: 1, recording.BacklogDuration: 0} {
		mesh := &lastMessageMesh{}
		c := New(Config{GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(1, 0) }}, discardingNetwork{}, mesh)
		hosted := &hostedClass{core: c, route: link.ClassRoute{ID: 1}}
		hosted.addToBacklog(0, &wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Capture: 1, Payload: []byte{1}})
		now := timeline.Instant(0).Add(age)
		c.backlogs.trimExpiredFrames(now)
		c.answerBacklogRequest(now, link.Address{}, recording.BacklogPosition{Class: 1})
		reply, _ := recording.DecodeBacklogReply(mesh.message)
		if frames, _ := recording.DecodeFrames(reply.Frames); len(frames) != expectedCount {
			t.Errorf("after %s the backlog has %d frames, expected %d", age, len(frames), expectedCount)
		}
	}
}
