package bridge

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

// opusFramer turns Opus packets of any duration into frames of client.AudioFrameDuration, without decoding them.
type opusFramer struct {
	emit func(client.AudioInput)
	// pending holds the short frames since capture.
	pending bitstream.OpusPacket
	capture client.Instant
}

// addPacket takes a packet whose last sample was captured at end. It returns false for a malformed one.
func (f *opusFramer) addPacket(payload []byte, end client.Instant, followsLoss bool) (isValid bool) {
	packet, isValid := bitstream.ParseOpus(payload)
	if followsLoss || !isValid || packet.GetFrameDuration() != f.pending.GetFrameDuration() {
		f.flushPending()
	}
	if !isValid {
		return false
	}
	duration := packet.GetFrameDuration()
	for index, frame := range packet.Frames {
		if len(f.pending.Frames) == 0 {
			f.pending.Header, f.capture = packet.Header, end.Add(-time.Duration(len(packet.Frames)-index)*duration)
		} else if packet.Header != f.pending.Header {
			// A packet has one mode and bandwidth, so the decoder conceals the first frame after a change.
			frame = nil
		}
		f.pending.Frames = append(f.pending.Frames, frame)
		if time.Duration(len(f.pending.Frames))*duration >= client.AudioFrameDuration {
			f.flushPending()
		}
	}
	return true
}

// flushPending fills up short frames with empty ones. A SILK frame of 40 or 60 ms cannot be split, so frames without a
// payload stand for the rest of it.
func (f *opusFramer) flushPending() {
	if len(f.pending.Frames) == 0 {
		return
	}
	duration := f.pending.GetFrameDuration()
	for time.Duration(len(f.pending.Frames))*duration < client.AudioFrameDuration {
		f.pending.Frames = append(f.pending.Frames, nil)
	}
	hasSound := slices.ContainsFunc(f.pending.Frames, func(frame []byte) bool {
		return !bitstream.IsOpusSilent(append([]byte{f.pending.Header}, frame...))
	})
	// Playout trims single silent frames, which would cut a long one short.
	f.emit(client.AudioInput{Capture: f.capture, Silent: !hasSound && duration <= client.AudioFrameDuration, Payload: f.pending.Encode()})
	for offset := client.AudioFrameDuration; offset < duration; offset += client.AudioFrameDuration {
		f.emit(client.AudioInput{Capture: f.capture.Add(offset)})
	}
	f.pending.Frames = nil
}

// After the capture clock has stepped back, frames are minFrameSpacing apart until they have made up at most maxCaptureLead.
// A core refuses a frame that is 100 ms early.
const minFrameSpacing, maxCaptureLead = 19 * time.Millisecond, 80 * time.Millisecond

// audioPacer keeps audio frames from becoming due at once.
type audioPacer struct{ lastCapture client.Instant }

// scheduleFrame delays input.Capture to follow the previous frame, or returns false if the frame must be dropped instead.
func (p *audioPacer) scheduleFrame(input *client.AudioInput) bool {
	capture := max(input.Capture, p.lastCapture.Add(minFrameSpacing))
	if capture.Sub(input.Capture) > maxCaptureLead {
		return false
	}
	input.Capture, p.lastCapture = capture, capture
	return true
}
