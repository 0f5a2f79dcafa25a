package synth

import (
	"math/rand/v2"

	"zuhra.academy/classroom/internal/timeline"
)

// VideoSource generates simulcast video. It ticks at the highest layer's frame rate, and a layer with
// a lower rate skips ticks, so keyframes have the same Counter and capture time in all layers.
type VideoSource struct {
	config  VideoConfig
	origin  Origin
	random  *rand.Rand
	start   timeline.Instant
	counter uint32
	// references holds each layer's newest frame that is not discardable.
	references [MaxLayerCount]uint32
	// Bitrates holds the mean of each layer's following frames, in bit/s. It starts with the configured ones.
	Bitrates [MaxLayerCount]int
	payloads [MaxLayerCount][]byte
	frames   []Frame
}

// NewVideoSource returns a source whose first frames, all keyframes, are captured at start.
func NewVideoSource(config VideoConfig, origin Origin, seed uint64, start timeline.Instant) *VideoSource {
	random := newRandom(seed, origin, streamVideo)
	return &VideoSource{config: config, origin: origin, random: random, start: start, Bitrates: config.GetBitrates()}
}

// GetBitrates returns the bitrate of each layer, and 0 for the layers that c lacks.
func (c *VideoConfig) GetBitrates() (bitrates [MaxLayerCount]int) {
	for index, layer := range c.Layers {
		bitrates[index] = layer.Bitrate
	}
	return bitrates
}

// GetDeadline returns the capture time of the next frames, or timeline.Never without layers.
func (s *VideoSource) GetDeadline() timeline.Instant {
	if len(s.config.Layers) == 0 {
		return timeline.Never
	}
	const microsecondsPerSecond = 1_000_000
	return s.start + timeline.Instant(int64(s.counter)*microsecondsPerSecond/int64(s.getTickRate()))
}

func (s *VideoSource) getTickRate() int { return s.config.Layers[len(s.config.Layers)-1].FrameRate }

// GenerateFrames returns the next tick's frames, lowest layer first. They are valid until the next call.
func (s *VideoSource) GenerateFrames() []Frame {
	s.frames = s.frames[:0]
	for index, layer := range s.config.Layers {
		tickCount := s.getTickRate() / layer.FrameRate
		if int(s.counter)%tickCount != 0 {
			continue
		}
		groupSize := s.config.countGroupFrames(layer)
		position := int(s.counter) / tickCount % groupSize
		header := Header{
			Origin: s.origin, Counter: s.counter, Capture: s.GetDeadline(), Video: true, Layer: uint8(index),
			Reference: s.references[index], Discardable: position%s.config.TemporalLayerCount != 0,
		}
		// The other frames of a group pay for the keyframe, which keeps the mean at the layer's bitrate.
		ratio := (float64(groupSize) - s.config.KeyframeRatio) / float64(groupSize-1)
		if position == 0 {
			header.Reference, ratio = s.counter, s.config.KeyframeRatio
		}
		if !header.Discardable {
			s.references[index] = s.counter
		}
		layer.Bitrate = s.Bitrates[index]
		size := varySize(s.random, ratio*layer.getMeanSize(), s.config.SizeVariation)
		s.payloads[index] = appendPayload(s.payloads[index][:0], &header, size, s.random)
		s.frames = append(s.frames, Frame{Header: header, Payload: s.payloads[index]})
	}
	s.counter++
	return s.frames
}
