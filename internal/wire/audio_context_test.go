package wire

import (
	"math"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/codec"
)

// encodeAudioRun returns the chunks of one datagram.
func encodeAudioRun(t testing.TB, frames []Frame) (data []byte, sizes []int) {
	var context AudioContext
	for _, frame := range frames {
		chunk, start := AppendFrame(nil, &frame), len(data)
		data = context.AppendAudio(data, chunk)
		if sizes = append(sizes, len(data)-start); len(data)-start > len(chunk) {
			t.Errorf("frame %+v grew from %d to %d bytes", frame, len(chunk), len(data)-start)
		}
	}
	return data, sizes
}

func decodeAudioRun(data []byte) (frames []Frame, err error) {
	var context AudioContext
	for reader := codec.NewReader(data); reader.Len() > 0; {
		var chunk Chunk
		if context.ReadChunk(&reader, &chunk); reader.Err() != nil {
			return frames, reader.Err()
		}
		if chunk.Kind == ChunkFrame {
			frames = append(frames, chunk.Frame)
		}
	}
	return frames, nil
}

func makeAudioRun() []Frame {
	speaker, next, payload := StreamID{Slot: 2, Grant: 300, Incarnation: 5}, StreamID{Slot: 2, Grant: 400}, []byte{7}
	return []Frame{
		{Stream: speaker, Sequence: 1, Capture: 9_000_000, Payload: payload},
		{Sequence: 50, Capture: 9_000_000, IsScreen: true, Payload: payload},
		{Stream: speaker, Sequence: math.MaxUint32, Capture: 8_959_990, LacksRedundancy: true, Payload: payload},
		{Sequence: 53, Capture: 9_063_000, Silent: true, Payload: payload},
		{Stream: speaker, Sequence: 4, Capture: 9_060_000, PauseLength: 2, Payload: payload},
		{Stream: speaker, Sequence: 260, Capture: 9_060_000, Payload: payload},
		{Stream: speaker, Sequence: 261, Capture: 9_500_000, Payload: payload},
		{Stream: next, Sequence: 262, Capture: 9_520_000, Payload: payload},
	}
}

func TestFurtherAudioFramesOfAStreamAreDeltas(t *testing.T) {
	frames := makeAudioRun()
	data, sizes := encodeAudioRun(t, frames)
	if expected := []int{11, 9, 6, 6, 6, 12, 12, 12}; !reflect.DeepEqual(sizes, expected) {
		t.Errorf("sizes = %v, expected %v", sizes, expected)
	}
	if decoded, err := decodeAudioRun(data); err != nil || !reflect.DeepEqual(decoded, frames) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, frames)
	}
	if decoded, err := decodeAudioRun(data[sizes[0]:]); err == nil || len(decoded) != 1 {
		t.Errorf("without the first frame, decoded %d frames with error %v, expected 1 and an error", len(decoded), err)
	}
}

func FuzzReadDeltaFrames(f *testing.F) {
	data, _ := encodeAudioRun(f, makeAudioRun())
	f.Add(data)
	data, _ = encodeAudioRun(f, []Frame{{LowSize: 1, Payload: []byte{1, 1, 2}}, {Sequence: 1, LowSize: 2, Payload: []byte{1, 1, 1, 2, 2}}})
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, _ := decodeAudioRun(data)
		data, _ = encodeAudioRun(t, frames)
		if again, err := decodeAudioRun(data); err != nil || !reflect.DeepEqual(again, frames) {
			t.Fatalf("frames %+v decode again as %+v with error %v", frames, again, err)
		}
	})
}
