package synth

import (
	"errors"
	"time"

	"zuhra.academy/classroom/internal/wire"
)

// MaxLayerCount is the largest number of spatial layers in a VideoConfig.
const MaxLayerCount = wire.LayerCount

// Media describes everything that one class publishes.
type Media struct {
	Audio        AudioConfig  `yaml:"audio"`
	TeacherVideo VideoConfig  `yaml:"teacher_video"`
	StudentVideo VideoConfig  `yaml:"student_video"`
	Strokes      StrokeConfig `yaml:"strokes"`
}

// AudioConfig describes a voice that alternates sentences and pauses of uniformly distributed lengths.
type AudioConfig struct {
	// Bitrate is the mean during speech, in bit/s. A frame in a pause is only its header, about 20 bytes.
	Bitrate int `yaml:"bitrate"`
	// LowBitrate is that of the low layer. With 0, or no less than Bitrate, there is none.
	LowBitrate int `yaml:"low_bitrate"`
	// SizeVariation is the largest relative deviation of a frame from the mean size.
	SizeVariation float64       `yaml:"size_variation"`
	MinSentence   time.Duration `yaml:"min_sentence"`
	MaxSentence   time.Duration `yaml:"max_sentence"`
	// A MaxPause of 0 gives uninterrupted speech.
	MinPause time.Duration `yaml:"min_pause"`
	MaxPause time.Duration `yaml:"max_pause"`
}

// LayerConfig describes one spatial layer.
type LayerConfig struct {
	// Bitrate is the mean in bit/s, keyframes included.
	Bitrate int `yaml:"bitrate"`
	// FrameRate is in frames/s and divides the frame rate of the highest layer.
	FrameRate int `yaml:"frame_rate"`
}

// VideoConfig describes simulcast video. With no Layers, the camera is off.
type VideoConfig struct {
	// Layers starts with the lowest.
	Layers           []LayerConfig `yaml:"layers"`
	KeyframeInterval time.Duration `yaml:"keyframe_interval"`
	// KeyframeRatio is a keyframe's size divided by the layer's mean frame size.
	KeyframeRatio float64 `yaml:"keyframe_ratio"`
	SizeVariation float64 `yaml:"size_variation"`
	// TemporalLayerCount is 1, or 2 to make every second frame discardable.
	TemporalLayerCount int `yaml:"temporal_layer_count"`
}

// StrokeConfig describes drawing, with exponentially distributed intervals between strokes.
type StrokeConfig struct {
	// Rate is the mean in strokes/s. 0 disables drawing.
	Rate          float64 `yaml:"rate"`
	MinPointCount int     `yaml:"min_point_count"`
	MaxPointCount int     `yaml:"max_point_count"`
}

// maxLowBitrate keeps a frame of the low audio layer within 255 bytes, whatever the size variation.
const maxLowBitrate = 50_000

// maxPointCount keeps an encoded stroke within wire.MaxBodySize.
const maxPointCount = 100

// GetReferenceMedia returns the reference workload.
func GetReferenceMedia() Media {
	teacher := VideoConfig{
		Layers:           []LayerConfig{{150_000, 15}, {450_000, 30}, {1_200_000, 30}},
		KeyframeInterval: 2 * time.Second, KeyframeRatio: 6, SizeVariation: 1.0 / 3, TemporalLayerCount: 2,
	}
	student := teacher
	student.Layers = []LayerConfig{{100_000, 15}}
	return Media{
		Audio: AudioConfig{
			Bitrate: 32_000, LowBitrate: 12_000, SizeVariation: 1.0 / 3,
			MinSentence: time.Second, MaxSentence: 5 * time.Second,
			MinPause: 200 * time.Millisecond, MaxPause: time.Second,
		},
		TeacherVideo: teacher,
		StudentVideo: student,
		Strokes:      StrokeConfig{Rate: 10, MinPointCount: 4, MaxPointCount: 24},
	}
}

// Validate returns an error that names each invalid section. Sources require a valid configuration.
func (m *Media) Validate() error {
	return errors.Join(m.Audio.validate(), m.TeacherVideo.validate("teacher_video"),
		m.StudentVideo.validate("student_video"), m.Strokes.validate())
}

func (c *AudioConfig) getMeanSize() float64 {
	return float64(c.Bitrate) / 8 * wire.AudioFrameDuration.Seconds()
}

func (c *AudioConfig) validate() error {
	switch {
	case !(c.SizeVariation >= 0 && c.SizeVariation < 1):
		return errors.New("audio.size_variation must be at least 0 and less than 1")
	case c.Bitrate <= 0 || c.getMeanSize()*(1+c.SizeVariation) > wire.MaxAudioPayloadSize:
		return errors.New("audio.bitrate must be positive, and at most 256000 with size_variation added")
	case c.LowBitrate < 0 || c.LowBitrate > maxLowBitrate:
		return errors.New("audio.low_bitrate must be from 0 to 50000")
	case c.MinSentence < wire.AudioFrameDuration || c.MaxSentence < c.MinSentence:
		return errors.New("audio.min_sentence must be from 20ms to max_sentence")
	case c.MinPause < 0 || c.MaxPause < c.MinPause:
		return errors.New("audio.min_pause must be from 0 to max_pause")
	}
	return nil
}

func (c *VideoConfig) validate(name string) error {
	switch {
	case len(c.Layers) == 0:
		return nil
	case len(c.Layers) > MaxLayerCount:
		return errors.New(name + ".layers must have at most 3 elements")
	case !(c.SizeVariation >= 0 && c.SizeVariation < 1):
		return errors.New(name + ".size_variation must be at least 0 and less than 1")
	case c.TemporalLayerCount != 1 && c.TemporalLayerCount != 2:
		return errors.New(name + ".temporal_layer_count must be 1 or 2")
	}
	tickRate := c.Layers[len(c.Layers)-1].FrameRate
	for _, layer := range c.Layers {
		switch {
		case layer.FrameRate <= 0 || tickRate <= 0 || tickRate > 120 || tickRate%layer.FrameRate != 0:
			return errors.New(name + ".layers: each frame_rate must be from 1 to 120 and divide that of the highest layer")
		case c.KeyframeInterval*time.Duration(layer.FrameRate)%time.Second != 0:
			return errors.New(name + ".keyframe_interval must be a whole number of frames in every layer")
		case !(c.KeyframeRatio >= 1 && c.KeyframeRatio < float64(c.countGroupFrames(layer))):
			return errors.New(name + ".keyframe_ratio must be at least 1 and less than the frame count of keyframe_interval")
		case layer.Bitrate <= 0 || layer.getMeanSize()*c.KeyframeRatio*(1+c.SizeVariation) > wire.MaxVideoPayloadSize:
			return errors.New(name + ".layers: each bitrate must be positive and keep a keyframe within wire.MaxVideoPayloadSize")
		}
	}
	return nil
}

// countGroupFrames returns the number of layer's frames from one keyframe to the next.
func (c *VideoConfig) countGroupFrames(layer LayerConfig) int {
	return int(c.KeyframeInterval * time.Duration(layer.FrameRate) / time.Second)
}

func (c LayerConfig) getMeanSize() float64 { return float64(c.Bitrate) / 8 / float64(c.FrameRate) }

func (c *StrokeConfig) validate() error {
	switch {
	case !(c.Rate >= 0):
		return errors.New("strokes.rate must not be negative")
	case c.Rate > 0 && (c.MinPointCount < 1 || c.MaxPointCount < c.MinPointCount || c.MaxPointCount > maxPointCount):
		return errors.New("strokes must have 1 <= min_point_count <= max_point_count <= 100")
	}
	return nil
}
