package demo

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"
	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

// sampleFiles is the output of sample/generate.sh.
//
//go:embed sample/speech.ogg sample/layer?.ivf
var sampleFiles embed.FS

// RecordingDuration is the length of each of the sample's tracks.
const RecordingDuration = 12 * time.Second

// AudioLayer is the Layer of an audio frame.
const AudioLayer = -1

// RecordedFrame is an Opus packet or a VP8 frame.
type RecordedFrame struct {
	// Offset is the capture time, from the start of the recording.
	Offset      time.Duration
	Layer       int
	Discardable bool
	Payload     []byte
}

// getEncodedOffset returns the offset at which a live encoder would produce the frame.
func (f *RecordedFrame) getEncodedOffset() time.Duration {
	if f.Layer == AudioLayer {
		return f.Offset + client.AudioFrameDuration
	}
	return f.Offset
}

// LoadRecording returns generated speech and three layers of numbered video, in the order of publication.
func LoadRecording() ([]RecordedFrame, error) {
	frames, err := loadSpeech()
	if err != nil {
		return nil, fmt.Errorf("load the sample's speech: %w", err)
	}
	for layer := range client.LayerCount {
		video, err := loadVideo(layer)
		if err != nil {
			return nil, fmt.Errorf("load layer %d of the sample's video: %w", layer, err)
		}
		frames = append(frames, video...)
	}
	slices.SortStableFunc(frames, func(a, b RecordedFrame) int { return cmp.Compare(a.getEncodedOffset(), b.getEncodedOffset()) })
	return frames, nil
}

func loadSpeech() (frames []RecordedFrame, err error) {
	data, err := sampleFiles.ReadFile("sample/speech.ogg")
	if err != nil {
		return nil, err
	}
	reader, _, err := oggreader.NewWith(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for offset := time.Duration(0); offset < RecordingDuration; {
		payload, _, err := reader.ParseNextPage()
		if err != nil {
			return nil, err
		}
		if !bytes.HasPrefix(payload, []byte("OpusTags")) {
			frames = append(frames, RecordedFrame{Offset: offset, Layer: AudioLayer, Payload: payload})
			offset += client.AudioFrameDuration
		}
	}
	return frames, nil
}

func loadVideo(layer int) (frames []RecordedFrame, err error) {
	data, err := sampleFiles.ReadFile(fmt.Sprintf("sample/layer%d.ivf", layer))
	if err != nil {
		return nil, err
	}
	reader, header, err := ivfreader.NewWith(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for index := 0; ; index++ {
		payload, _, err := reader.ParseNextFrame()
		if errors.Is(err, io.EOF) {
			return frames, nil
		} else if err != nil {
			return nil, err
		}
		offset := time.Duration(index) * time.Second / time.Duration(header.TimebaseDenominator/header.TimebaseNumerator)
		// The two temporal layers alternate.
		frames = append(frames, RecordedFrame{Offset: offset, Layer: layer, Discardable: index%2 == 1, Payload: payload})
	}
}

// PublishRecording publishes LoadRecording in a loop until ctx is canceled or the client fails.
func PublishRecording(ctx context.Context, publisher *client.Client) error {
	frames, err := LoadRecording()
	if err != nil {
		return err
	}
	for start := client.ReadClock(); ; start = start.Add(RecordingDuration) {
		for _, frame := range frames {
			if err := sleepUntil(ctx, start.Add(frame.getEncodedOffset())); err != nil {
				return err
			}
			capture := start.Add(frame.Offset)
			if frame.Layer == AudioLayer {
				_, err = publisher.PublishAudio(client.AudioInput{
					Capture: capture, Silent: bitstream.IsOpusSilent(frame.Payload), Payload: frame.Payload,
				})
			} else {
				_, err = publisher.PublishVideo(client.VideoInput{
					Capture: capture, Layer: frame.Layer, Keyframe: bitstream.IsVP8Keyframe(frame.Payload), Discardable: frame.Discardable,
					Payload: frame.Payload,
				})
			}
			if err != nil {
				return err
			}
		}
	}
}
