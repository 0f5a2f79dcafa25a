package bridge

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

func TestFramerKeepsEveryOpusFrameAndItsTime(t *testing.T) {
	// Each of the 32 configurations, in packets of up to 120 ms.
	for configuration := range byte(32) {
		packet := bitstream.OpusPacket{Header: configuration << 3}
		frameDuration := packet.GetFrameDuration()
		for count := 1; time.Duration(count)*frameDuration <= 120*time.Millisecond; count++ {
			var expected, actual [][]byte
			next, end := origin, origin
			framer := opusFramer{emit: func(input client.AudioInput) {
				parsed, _ := bitstream.ParseOpus(input.Payload)
				duration := bitstream.GetOpusDuration(input.Payload)
				if input.Capture != next || len(input.Payload) > 0 && duration != max(frameDuration, client.AudioFrameDuration) {
					t.Fatalf("%d x %v: a frame of %v is %v off", count, frameDuration, duration, input.Capture.Sub(next))
				}
				actual, next = append(actual, parsed.Frames...), next.Add(client.AudioFrameDuration)
			}}
			for range 8 {
				packet.Frames = nil
				for range count {
					frame := bytes.Repeat([]byte{byte(len(expected))}, len(expected)*127%600)
					packet.Frames, expected, end = append(packet.Frames, frame), append(expected, frame), end.Add(frameDuration)
				}
				framer.addPacket(packet.Encode(), end, false)
			}
			if !slices.EqualFunc(actual, expected, bytes.Equal) || next != end {
				t.Errorf("%d x %v: %d of %d frames came out, %v early", count, frameDuration, len(actual), len(expected), end.Sub(next))
			}
		}
	}
}

func TestFramerConcealsLossAndAChangeOfMode(t *testing.T) {
	const silk, celt = 8 << 3, 30 << 3 // Both have frames of 10 ms.
	var actual []string
	framer := opusFramer{emit: func(input client.AudioInput) { actual = append(actual, string(input.Payload)) }}
	for index, packet := range [][]byte{{silk, 'a'}, {celt, 'b'}, {celt, 'c'}, {celt, 'd'}, {celt, 'e'}} {
		framer.addPacket(packet, origin, index == 3)
	}
	if expected := []string{"\x43\x82\x01a", "\xf3\x82\x01c", "\xf3\x82\x01de"}; !slices.Equal(actual, expected) {
		t.Errorf("packets = %q, expected %q", actual, expected)
	}
}

func FuzzFramer(f *testing.F) {
	for _, seed := range []string{"\xfdaabb", "\xfe\x01abb", "\xff\x43\x02abc\x00\x00", "\xff\xc2\xff", "\xfe\xfd", "\xff\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		framer := opusFramer{emit: func(input client.AudioInput) {
			if _, isValid := bitstream.ParseOpus(input.Payload); !isValid && len(input.Payload) > 0 {
				t.Fatalf("packet %x gave the invalid %x", packet, input.Payload)
			}
		}}
		framer.addPacket(packet, origin, false)
		framer.flushPending()
	})
}
