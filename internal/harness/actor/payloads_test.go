package actor

import (
	"bytes"
	"testing"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/wire"
)

func TestSharedPayloadsShareIntactFramesAndRevealAnyCorruptByte(t *testing.T) {
	source := synth.NewAudioSource(synth.GetReferenceMedia().Audio, synth.Origin{Author: 1}, 1, 1)
	intact := bytes.Clone(source.GenerateFrame().Payload)
	store, frame := new(sharedPayloads), &wire.Frame{Payload: bytes.Clone(intact)}
	first, second := store.RetainPayload(frame), store.RetainPayload(frame)
	if &first[0] != &second[0] {
		t.Error("equal payloads have two copies")
	}
	for index := range frame.Payload {
		frame.Payload[index] ^= 1
		if _, err := synth.ReadHeader(store.RetainPayload(frame)); err == nil || !bytes.Equal(first, intact) {
			t.Fatalf("a flipped bit in byte %d gave the error %v, and the shared payload %x", index, err, first)
		}
		frame.Payload[index] ^= 1
	}
	frame.Payload = source.GenerateFrame().Payload
	if other := store.RetainPayload(frame); !bytes.Equal(other, frame.Payload) {
		t.Errorf("another frame's payload under the same sequence number became %x, expected %x", other, frame.Payload)
	}
}
