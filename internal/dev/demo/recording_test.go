package demo

import (
	"encoding/binary"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

func TestRecordingHasSpeechWithPausesAndThreeAlignedLayers(t *testing.T) {
	frames, err := LoadRecording()
	if err != nil {
		t.Fatal(err)
	}
	frameCounts, silentCount := map[int]int{}, 0
	for _, frame := range frames {
		frameCounts[frame.Layer]++
		if frame.Layer == AudioLayer {
			if duration := bitstream.GetOpusDuration(frame.Payload); duration != client.AudioFrameDuration {
				t.Fatalf("the audio frame at %v lasts %v", frame.Offset, duration)
			}
			if bitstream.IsOpusSilent(frame.Payload) {
				silentCount++
			}
			continue
		}
		isKeyframe := bitstream.IsVP8Keyframe(frame.Payload)
		if isKeyframe != (frame.Offset%(2*time.Second) == 0) || isKeyframe && frame.Discardable {
			t.Fatalf("layer %d at %v: keyframe %t, discardable %t", frame.Layer, frame.Offset, isKeyframe, frame.Discardable)
		}
		if width := binary.LittleEndian.Uint16(frame.Payload[6:]); isKeyframe && width != 320<<frame.Layer {
			t.Errorf("the width of layer %d is %d", frame.Layer, width)
		}
	}
	for layer, expected := range map[int]int{AudioLayer: 600, 0: 180, 1: 360, 2: 360} {
		if frameCounts[layer] != expected {
			t.Errorf("layer %d has %d frames, expected %d", layer, frameCounts[layer], expected)
		}
	}
	if silentCount < 50 || silentCount > 300 {
		t.Errorf("%d of 600 audio frames are silent, expected 50 to 300", silentCount)
	}
}
