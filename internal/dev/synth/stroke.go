package synth

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// StrokeSource generates pen strokes on Page. A stroke's ID holds a counter in its upper half and
// the checksum of its content in its lower half.
type StrokeSource struct {
	Page uint16

	config   StrokeConfig
	random   *rand.Rand
	counter  uint32
	deadline timeline.Instant
}

// NewStrokeSource returns a source whose first stroke follows start.
func NewStrokeSource(config StrokeConfig, origin Origin, seed uint64, start timeline.Instant) *StrokeSource {
	s := &StrokeSource{config: config, random: newRandom(seed, origin, streamStrokes), deadline: timeline.Never}
	if config.Rate > 0 {
		s.scheduleAfter(start)
	}
	return s
}

func (s *StrokeSource) scheduleAfter(previous timeline.Instant) {
	s.deadline = previous.Add(time.Duration(s.random.ExpFloat64() / s.config.Rate * float64(time.Second)))
}

// GetDeadline returns the time of the next stroke, or timeline.Never at a rate of 0.
func (s *StrokeSource) GetDeadline() timeline.Instant { return s.deadline }

// GenerateStroke returns the next stroke, which the caller owns.
func (s *StrokeSource) GenerateStroke() class.BoardOperation {
	const stepLength, maxTurnRadians = 400, 0.6
	stroke := class.BoardOperation{
		Kind: class.BoardDraw, Page: s.Page, Color: s.random.Uint32() & 0x7f7f7f, Width: uint8(2 + s.random.IntN(4)),
		Points: make([]class.Point, s.config.MinPointCount+s.random.IntN(s.config.MaxPointCount-s.config.MinPointCount+1)),
	}
	x, y, angle := s.random.Float64()*math.MaxUint16, s.random.Float64()*math.MaxUint16, s.random.Float64()*2*math.Pi
	for index := range stroke.Points {
		stroke.Points[index] = class.Point{X: uint16(x), Y: uint16(y), Pressure: uint8(128 + s.random.IntN(128))}
		angle += (2*s.random.Float64() - 1) * maxTurnRadians
		x = min(max(x+stepLength*math.Cos(angle), 0), math.MaxUint16)
		y = min(max(y+stepLength*math.Sin(angle), 0), math.MaxUint16)
	}
	s.counter++
	stroke.StrokeID = uint64(s.counter)<<32 | uint64(computeStrokeChecksum(s.counter, &stroke))
	if s.config.Rate > 0 {
		s.scheduleAfter(s.deadline)
	}
	return stroke
}

// computeStrokeChecksum keeps the stroke IDs of two sessions apart.
func computeStrokeChecksum(counter uint32, stroke *class.BoardOperation) uint32 {
	data := []byte{
		byte(stroke.Page >> 8), byte(stroke.Page), byte(stroke.Color >> 16), byte(stroke.Color >> 8), byte(stroke.Color), stroke.Width,
	}
	for _, point := range stroke.Points {
		data = append(data, byte(point.X>>8), byte(point.X), byte(point.Y>>8), byte(point.Y), point.Pressure)
	}
	return crc32.Update(counter, checksumTable, data)
}
