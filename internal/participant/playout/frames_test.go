package playout

import (
	"encoding/binary"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// payloadCounter is an Output for frames whose payload starts with their sequence number.
type payloadCounter struct {
	Output
	audioCount, videoCount, corruptCount int
}

func (c *payloadCounter) countFrame(frame *wire.Frame, count *int) {
	if binary.BigEndian.Uint32(frame.Payload) != frame.Sequence {
		count = &c.corruptCount
	}
	*count++
}

func (c *payloadCounter) PlayAudio(_ timeline.Instant, frame *wire.Frame, _ float64) {
	c.countFrame(frame, &c.audioCount)
}

func (c *payloadCounter) PlayVideo(_ timeline.Instant, frame *wire.Frame, _ bool) {
	c.countFrame(frame, &c.videoCount)
}

func TestPlayerCopiesPayloadsWithoutAllocating(t *testing.T) {
	const framesPerRun = 100
	output, frame, buffer := new(payloadCounter), new(wire.Frame), make([]byte, 2000)
	player, now := NewPlayer(output, self), classStart
	goal := Goal{Target: 200 * time.Millisecond, Ceiling: 200 * time.Millisecond, Limit: MaxDelay}
	allocationCount := testing.AllocsPerRun(4, func() {
		for range framesPerRun {
			now = now.Add(wire.AudioFrameDuration)
			frame.Sequence, frame.Capture = frame.Sequence+1, now
			binary.BigEndian.PutUint32(buffer, frame.Sequence)
			for track, size := range [...]int{80, len(buffer)} {
				frame.Stream.Track, frame.Payload = wire.Track(track), buffer[:size]
				player.HandleFrame(timeline.Instant(now), frame)
			}
			player.HandleWatermark(wire.Watermark{Time: now})
			player.Advance(timeline.Instant(now), now, goal)
		}
	})
	if allocationCount != 0 || output.corruptCount != 0 || min(output.audioCount, output.videoCount) < 4*framesPerRun {
		t.Errorf("%v allocations per run and the output %+v, expected none and over %d intact frames of each track",
			allocationCount, output, 4*framesPerRun)
	}
}
