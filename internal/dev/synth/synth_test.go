package synth

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const testStart = timeline.Instant(1_800_000_000_000_000)

var testOrigin = Origin{Author: 400_000, Epoch: 3}

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s = %v, expected %v within %v", name, actual, expected, tolerance)
	}
}

func expectHeader(t *testing.T, frame *Frame) {
	t.Helper()
	if header, err := VerifyPayload(frame.Payload); err != nil || header != frame.Header {
		t.Fatalf("VerifyPayload = %+v, %v; expected %+v", header, err, frame.Header)
	}
}

func TestAudioMatchesReferenceWorkload(t *testing.T) {
	const frameCount = 100_000
	source := NewAudioSource(GetReferenceMedia().Audio, testOrigin, 1, testStart)
	speechCount, speechBytes := 0, 0
	for index := range frameCount {
		deadline := source.GetDeadline()
		frame := source.GenerateFrame()
		expectHeader(t, frame)
		size, minSize, maxSize := len(frame.Payload), 1, 24
		if !frame.Silent {
			speechCount, speechBytes, minSize, maxSize = speechCount+1, speechBytes+size, 53, 107
		}
		if size < minSize || size > maxSize || int(frame.Counter) != index || int(frame.SpeechCount) != speechCount ||
			frame.Capture != testStart.Add(time.Duration(index)*20*time.Millisecond) || deadline.Sub(frame.Capture) != 20*time.Millisecond {
			t.Fatalf("frame %d has %d bytes and header %+v", index, size, frame.Header)
		}
	}
	expectNear(t, "speech bitrate", float64(speechBytes)*8*50/float64(speechCount), 32_000, 0.01)
	expectNear(t, "speech share", float64(speechCount)/frameCount, 3/3.6, 0.03)
}

func TestAudioMonologueAndQuiet(t *testing.T) {
	config := GetReferenceMedia().Audio
	config.MinPause, config.MaxPause = 0, 0
	source := NewAudioSource(config, testOrigin, 1, testStart)
	for index := range 2000 {
		quiet := index/500 == 2
		if source.SetQuiet(quiet); source.GenerateFrame().Silent != quiet {
			t.Fatalf("frame %d: expected Silent = %v", index, quiet)
		}
	}
}

func TestVideoMatchesReferenceWorkload(t *testing.T) {
	const seconds = 600
	config := GetReferenceMedia().TeacherVideo
	source := NewVideoSource(config, testOrigin, 1, testStart)
	var frameCounts, byteCounts, keyframeBytes, discardableCounts [MaxLayerCount]float64
	var references [MaxLayerCount]uint32
	for source.GetDeadline() < testStart.Add(seconds*time.Second) {
		for _, frame := range source.GenerateFrames() {
			expectHeader(t, &frame)
			layer := frame.Layer
			if frame.IsKeyframe() != (frame.Capture.Sub(testStart)%(2*time.Second) == 0) ||
				!frame.IsKeyframe() && frame.Reference != references[layer] {
				t.Fatalf("misplaced keyframe or reference: %+v", frame.Header)
			}
			frameCounts[layer]++
			byteCounts[layer] += float64(len(frame.Payload))
			if frame.IsKeyframe() {
				keyframeBytes[layer] += float64(len(frame.Payload))
			}
			if frame.Discardable {
				discardableCounts[layer]++
			} else {
				references[layer] = frame.Counter
			}
		}
	}
	for index, layer := range config.Layers {
		expectNear(t, "bitrate", byteCounts[index]*8/seconds, float64(layer.Bitrate), 0.01)
		expectNear(t, "frame rate", frameCounts[index]/seconds, float64(layer.FrameRate), 0)
		expectNear(t, "discardable share", discardableCounts[index]/frameCounts[index], 0.5, 0)
		expectNear(t, "keyframe ratio", keyframeBytes[index]/(seconds/2)/(byteCounts[index]/frameCounts[index]), 6, 0.04)
	}
}

func TestStrokesKeepTheirRate(t *testing.T) {
	const strokeCount = 10_000
	source := NewStrokeSource(GetReferenceMedia().Strokes, testOrigin, 1, testStart)
	for range strokeCount {
		source.GenerateStroke()
	}
	expectNear(t, "stroke rate", strokeCount/source.GetDeadline().Sub(testStart).Seconds(), 10, 0.03)
}

func TestSeedDeterminesPayloads(t *testing.T) {
	generatePayload := func(seed uint64) []byte {
		return NewVideoSource(GetReferenceMedia().StudentVideo, testOrigin, seed, testStart).GenerateFrames()[0].Payload
	}
	if first := generatePayload(1); !bytes.Equal(first, generatePayload(1)) || bytes.Equal(first, generatePayload(2)) {
		t.Error("expected equal payloads for equal seeds only")
	}
}

func TestVerifyPayloadRejectsCorruption(t *testing.T) {
	payload := NewAudioSource(GetReferenceMedia().Audio, testOrigin, 1, testStart).GenerateFrame().Payload
	for index := range payload {
		modified := bytes.Clone(payload)
		modified[index] ^= 0x10
		for _, corrupt := range [][]byte{modified, payload[:index]} {
			if _, err := VerifyPayload(corrupt); err == nil {
				t.Fatalf("VerifyPayload accepted corruption at byte %d", index)
			}
		}
	}
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	reference := GetReferenceMedia()
	if err := reference.Validate(); err != nil {
		t.Fatal(err)
	}
	for expected, edit := range map[string]func(*Media){
		"audio.bitrate":                   func(m *Media) { m.Audio.Bitrate = 1_000_000 },
		"audio.min_sentence":              func(m *Media) { m.Audio.MinSentence = 0 },
		"frame_rate":                      func(m *Media) { m.TeacherVideo.Layers[0].FrameRate = 20 },
		"each bitrate":                    func(m *Media) { m.TeacherVideo.Layers[2].Bitrate = 100_000_000 },
		"student_video.keyframe_interval": func(m *Media) { m.StudentVideo.KeyframeInterval = 1010 * time.Millisecond },
		"student_video.keyframe_ratio":    func(m *Media) { m.StudentVideo.KeyframeRatio = 30 },
		"min_point_count":                 func(m *Media) { m.Strokes.MinPointCount = 0 },
	} {
		media := GetReferenceMedia()
		edit(&media)
		if err := media.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate = %v, expected an error about %s", err, expected)
		}
	}
}

// FuzzVerifyPayload appends a valid checksum, so that the input reaches the header parser.
func FuzzVerifyPayload(f *testing.F) {
	f.Add([]byte{flagVideo | 2, 1, 0, 9, 100, 2})
	f.Add([]byte{flagDroppable, 1, 0, 9, 100, 5})
	f.Fuzz(func(t *testing.T, body []byte) {
		header, err := VerifyPayload(binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.Checksum(body, checksumTable)))
		if err == nil {
			expectHeader(t, &Frame{Header: header, Payload: appendPayload(nil, &header, 0, nil)})
		}
	})
}

func BenchmarkVerifyVideoPayload(b *testing.B) {
	payload := appendPayload(nil, &Header{Origin: testOrigin, Video: true, Capture: testStart}, 5000, newRandom(1, testOrigin, streamVideo))
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		if _, err := VerifyPayload(payload); err != nil {
			b.Fatal(err)
		}
	}
}
