package actor

import (
	"testing"

	"zuhra.academy/classroom/internal/wire"
)

func TestSharedPayloadsShareOnlyEqualBytes(t *testing.T) {
	store, frame := new(sharedPayloads), &wire.Frame{Payload: []byte("payload")}
	first, second := store.RetainPayload(frame), store.RetainPayload(frame)
	if &first[0] != &second[0] {
		t.Error("equal payloads have two copies")
	}
	frame.Payload[6] = 'X'
	if corrupt := store.RetainPayload(frame); string(corrupt) != "payloaX" || string(first) != "payload" {
		t.Errorf("the corrupt payload is %q and the intact one %q, expected both unchanged", corrupt, first)
	}
}
