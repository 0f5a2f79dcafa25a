package core

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestRecorderGetsTheOldestAudioAfterAnyOutage(t *testing.T) {
	const fiveHoursOfFrames = 5 * 3600 * 50
	for name, test := range map[string]struct {
		outage                time.Duration
		frameCount            int
		isRestored, isFailing bool
	}{
		"within the limits":      {11 * time.Hour, fiveHoursOfFrames, false, false},
		"long outage":            {13 * time.Hour, 1, false, true},
		"many frames":            {7 * time.Hour, fiveHoursOfFrames * 6 / 5, false, true},
		"soon after a restart":   {9 * time.Minute, 1, true, false},
		"longer after a restart": {11 * time.Minute, 1, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := &lastMessageMesh{}
			c := New(Config{GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(1, 0) }}, discardingNetwork{}, mesh)
			hosted := &hostedClass{core: c, route: link.ClassRoute{ID: 1}, isRecorded: true}
			frame := wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Sequence: 1, Capture: 1, Payload: []byte{1}}
			for range test.frameCount {
				if test.isRestored {
					c.RestoreFrames(0, []StoredFrame{{Key: recording.Key{Class: 1, Track: recording.TrackAudio}, Frame: frame}}, true)
				} else {
					hosted.addToBacklog(0, &frame)
				}
				frame.Sequence++
			}
			now := timeline.Instant(0).Add(test.outage)
			c.backlogs.trimExpiredFrames(now)
			c.answerBacklogRequest(now, link.Address{}, recording.BacklogPosition{Class: 1})
			reply, _ := recording.DecodeBacklogReply(mesh.message)
			frames, err := recording.DecodeFrames(reply.Frames)
			if err != nil {
				t.Fatal(err)
			}
			if len(frames) == 0 || frames[0].Sequence != 1 {
				err = fmt.Errorf("the first read, after %v, lacks the first of %d frames", test.outage, test.frameCount)
			}
			if test.isFailing {
				knownbug.ExpectFailure(t, "K103", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
