package bitstream

import (
	"strings"
	"testing"
	"time"
)

func TestGetOpusDuration(t *testing.T) {
	for packet, expected := range map[string]time.Duration{
		"":         0,
		"\x08":     20 * time.Millisecond, // SILK
		"\x18":     60 * time.Millisecond,
		"\x70":     10 * time.Millisecond, // Hybrid
		"\x7c":     20 * time.Millisecond,
		"\x80":     2500 * time.Microsecond, // CELT
		"\xfc":     20 * time.Millisecond,
		"\xf1":     20 * time.Millisecond, // Two frames of 10 ms
		"\xfb\x83": 60 * time.Millisecond, // A frame count, with the VBR flag
		"\xfb":     0,
	} {
		if actual := GetOpusDuration([]byte(packet)); actual != expected {
			t.Errorf("the duration of %x is %v, expected %v", packet, actual, expected)
		}
	}
}

func joinUnits(units ...string) string { return h264StartCode + strings.Join(units, h264StartCode) }

func TestNormalizeFrame(t *testing.T) {
	const sps, pps, idr, sei, delimiter, reference, nonReference = "\x67s", "\x68p", "\x65i", "\x06e", "\x09d", "\x41r", "\x01n"
	var normalizer H264Normalizer
	for _, step := range []struct {
		name, input, expected     string
		isKeyframe, isDiscardable bool
	}{
		{name: "keyframe before any parameter set", input: joinUnits(idr)},
		{name: "parameter sets alone", input: joinUnits(sps, pps)},
		{
			name: "keyframe without parameter sets", input: joinUnits(delimiter, sei, idr, idr),
			expected: joinUnits(sps, pps, sei, idr, idr), isKeyframe: true,
		},
		{name: "new SPS", input: joinUnits("\x67t", pps, idr), expected: joinUnits("\x67t", pps, idr), isKeyframe: true},
		{name: "reference", input: joinUnits(reference), expected: joinUnits(reference)},
		{name: "not a reference", input: joinUnits(nonReference), expected: joinUnits(nonReference), isDiscardable: true},
	} {
		frame, isValid := normalizer.NormalizeFrame([]byte(step.input))
		if isValid != (step.expected != "") || isValid &&
			(string(frame.Payload) != step.expected || frame.Keyframe != step.isKeyframe || frame.Discardable != step.isDiscardable) {
			t.Errorf("%s: frame %+v, valid %t; expected payload %q", step.name, frame, isValid, step.expected)
		}
	}
}

func FuzzNormalizeFrame(f *testing.F) {
	f.Add([]byte(joinUnits("\x67s", "\x68p", "\x65i")))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, isValid := new(H264Normalizer).NormalizeFrame(data)
		if isValid && frame.Keyframe && (!IsH264Start(frame.Payload) || IsVP8Keyframe(frame.Payload)) {
			t.Fatalf("keyframe %x does not start with an SPS", frame.Payload)
		}
		if duration := GetOpusDuration(data); duration < 0 {
			t.Fatalf("the duration is %v", duration)
		}
	})
}
