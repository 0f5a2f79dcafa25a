package classtest

import (
	"bytes"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestFrameFromTheFutureAffectsNoLaterFrame(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	teacher.host.Call(func(now timeline.Instant) {
		capture, payload := now.Add(20*time.Second), []byte{byte(teacher.identity.Session)}
		_, _, isAudioSent := teacher.PublishAudio(now, participant.AudioInput{Capture: capture, Payload: payload})
		_, _, isVideoSent := teacher.PublishVideo(now, participant.VideoInput{Capture: capture, Keyframe: true, Payload: payload})
		if isAudioSent || isVideoSent {
			t.Errorf("isAudioSent = %t and isVideoSent = %t, expected false", isAudioSent, isVideoSent)
		}
	})
	student.checkHears(teacher)
	c.RunFor(3 * time.Second)
	student.checkShowsVideo(teacher)
}

func TestLayerPausesFromARefusedReferenceUntilAKeyframe(t *testing.T) {
	oversized := make([]byte, wire.MaxPictureSize+1)
	for name, test := range map[string]struct {
		input        participant.VideoInput
		expectsPause bool
	}{
		"oversized keyframe":    {participant.VideoInput{Keyframe: true, Payload: oversized}, true},
		"oversized reference":   {participant.VideoInput{Payload: oversized}, true},
		"oversized discardable": {participant.VideoInput{Discardable: true, Payload: oversized}, false},
		"future reference":      {participant.VideoInput{Capture: timeline.Instant(0).Add(time.Second), Payload: []byte{1}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.RunFor(time.Second)
			teacher.host.Call(func(now timeline.Instant) {
				publish := func(input participant.VideoInput) bool {
					input.Capture += now
					_, _, isSent := teacher.PublishVideo(now, input)
					return isSent
				}
				payload := bytes.Repeat([]byte{1}, 100)
				keyframe, successor := participant.VideoInput{Keyframe: true, Payload: payload}, participant.VideoInput{Payload: payload}
				if !publish(keyframe) || publish(test.input) {
					t.Error("expected a sent keyframe, and then a refused frame")
				}
				if isPaused := !publish(successor); isPaused != test.expectsPause {
					t.Errorf("isPaused = %t, expected %t", isPaused, test.expectsPause)
				}
				if !publish(keyframe) || !publish(successor) {
					t.Error("the layer does not resume at a keyframe")
				}
			})
		})
	}
}
