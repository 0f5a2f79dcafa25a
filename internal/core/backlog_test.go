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

func TestAudioOfARecordedClassWaitsForItsFirstRead(t *testing.T) {
	const outage = 3 * time.Hour
	for name, test := range map[string]struct {
		// The last read counts the frames.
		readAges                  []time.Duration
		frameCount, expectedCount int
	}{
		"long outage":        {[]time.Duration{outage}, 2, 2},
		"second recorder":    {[]time.Duration{outage, outage + recording.BacklogDuration - time.Second}, 2, 2},
		"long after a read":  {[]time.Duration{outage, outage + recording.BacklogDuration}, 2, 0},
		"no recorder at all": {[]time.Duration{maxUnreadFrameAge}, 2, 0},
		"full memory":        {[]time.Duration{outage}, maxUnreadFrameCount + 5, maxUnreadFrameCount},
	} {
		c := New(Config{GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(1, 0) }}, discardingNetwork{}, &lastMessageMesh{})
		hosted := &hostedClass{core: c, route: link.ClassRoute{ID: 1}, isRecorded: true}
		for range test.frameCount {
			hosted.addToBacklog(0, &wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Capture: 1, Payload: []byte{1}})
		}
		for _, age := range test.readAges {
			now := timeline.Instant(0).Add(age)
			c.backlogs.trimExpiredFrames(now)
			c.answerBacklogRequest(now, link.Address{}, recording.BacklogPosition{Class: 1})
		}
		if count := len(c.backlogs.byClass[backlogKey{classID: 1}].frames); count != test.expectedCount {
			t.Errorf("%s: the backlog has %d frames, expected %d", name, count, test.expectedCount)
		}
	}
}
