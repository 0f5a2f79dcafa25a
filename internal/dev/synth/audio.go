package synth

import (
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// AudioSource generates one frame every wire.AudioFrameDuration. It starts with a sentence.
type AudioSource struct {
	config AudioConfig
	// lowRandom fills the low layer, so that the full one is the same with and without it.
	random, lowRandom *rand.Rand
	next              Header
	frame             Frame
	// remainingCount is the number of frames left in the current sentence or pause.
	remainingCount  int
	speaking, quiet bool
}

// NewAudioSource returns a source whose first frame is captured at start.
func NewAudioSource(config AudioConfig, origin Origin, seed uint64, start timeline.Instant) *AudioSource {
	return &AudioSource{
		config: config, random: newRandom(seed, origin, streamAudio), lowRandom: newRandom(seed, origin, streamLowAudio),
		next: Header{Origin: origin, Capture: start},
	}
}

// GetDeadline returns the time at which the next frame is complete, one frame duration after its capture.
func (s *AudioSource) GetDeadline() timeline.Instant {
	return s.next.Capture.Add(wire.AudioFrameDuration)
}

// SetQuiet makes all following frames silent while quiet is set, as from a speaker who only listens.
func (s *AudioSource) SetQuiet(quiet bool) { s.quiet = quiet }

// GenerateFrame returns the next frame, which is valid until the next call.
func (s *AudioSource) GenerateFrame() *Frame {
	for s.remainingCount == 0 {
		s.speaking = !s.speaking
		shortest, longest := s.config.MinPause, s.config.MaxPause
		if s.speaking {
			shortest, longest = s.config.MinSentence, s.config.MaxSentence
		}
		s.remainingCount = int((shortest + time.Duration(s.random.Int64N(int64(longest-shortest)+1))) / wire.AudioFrameDuration)
	}
	s.remainingCount--

	size := 0
	s.next.Silent = s.quiet || !s.speaking
	if !s.next.Silent {
		s.next.SpeechCount++
		size = varySize(s.random, s.config.getMeanSize(), s.config.SizeVariation)
	}
	payload := appendPayload(s.frame.Payload[:0], &s.next, size, s.random)
	s.frame = Frame{Header: s.next, Payload: payload, LowPayload: s.frame.LowPayload[:0]}
	if lowSize := size * s.config.LowBitrate / s.config.Bitrate; lowSize > 0 && lowSize < size {
		low := s.next
		low.Layer = LowAudioLayer
		s.frame.LowPayload = appendPayload(s.frame.LowPayload, &low, lowSize, s.lowRandom)
	}
	s.next.Counter++
	s.next.Capture = s.GetDeadline()
	return &s.frame
}
