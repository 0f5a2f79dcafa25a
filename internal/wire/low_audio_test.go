package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestRandomAudioKeepsItsLayers(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var frames []Frame
		for sequence := range uint32(8) {
			slot := class.Slot(random.IntN(2))
			fullSize := 2 + random.IntN(GetMaxAudioSize(slot)-1)
			full, low := bytes.Repeat([]byte{1}, fullSize), bytes.Repeat([]byte{2}, random.IntN(2)*random.IntN(min(fullSize, 256)))
			frame := Frame{
				Stream: StreamID{Slot: slot}, Sequence: sequence, Capture: timeline.ClassTime(20_000 * sequence),
				LowSize: uint8(len(low)), Payload: append(full, low...),
			}
			if !bytes.Equal(frame.GetFullLayer().Payload, full) || !bytes.Equal(frame.GetLowLayer().Payload, low) {
				t.Fatalf("seed %d: the layers of %d and %d bytes are not told apart", seed, len(full), len(low))
			}
			frames = append(frames, frame)
		}
		data, _ := encodeAudioRun(t, frames)
		if decoded, err := decodeAudioRun(data); err != nil || !reflect.DeepEqual(decoded, frames) {
			t.Fatalf("seed %d: the frames differ after decoding; error %v", seed, err)
		}
	}
}

func TestInvalidLowLayerIsMalformed(t *testing.T) {
	speaker := StreamID{Slot: 1}
	valid := AppendFrame(nil, &Frame{Stream: speaker, LowSize: 1, Payload: []byte{1, 1, 2}})
	emptyLow := append(bytes.Clone(valid[:len(valid)-4]), 0, 1, 1)
	for name, data := range map[string][]byte{
		"an empty low layer":        emptyLow,
		"a low layer of equal size": AppendFrame(nil, &Frame{Stream: speaker, LowSize: 2, Payload: []byte{1, 1, 2, 2}}),
		"an oversized full layer":   AppendFrame(nil, &Frame{Stream: speaker, LowSize: 1, Payload: make([]byte, MaxAudioPayloadSize+2)}),
		"a cut low layer":           valid[:len(valid)-1],
	} {
		if frames, err := decodeAudioRun(data); err == nil {
			t.Errorf("%s decodes as %+v, expected an error", name, frames)
		}
	}
}
