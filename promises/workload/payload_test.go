package workload

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/promises/history"
)

func TestPayloadDetectsCorruptionTruncationAndAnotherClass(t *testing.T) {
	expected := history.Payload{Captured: 5, Publisher: 4, Track: 3, Number: 2, Reference: 1}
	payload := encodePayload("physics", expected, 80, newGenerator(1, "test"))
	if header, isValid := decodePayload("physics", payload); !isValid || header != expected {
		t.Fatalf("decodePayload returned %+v, %v: expected %+v, true", header, isValid, expected)
	}
	if _, isValid := decodePayload("biology", payload); isValid {
		t.Error("a payload of class physics is valid in class biology")
	}
	for index := range payload {
		corrupt := slices.Clone(payload)
		corrupt[index] ^= 1
		if _, isValid := decodePayload("physics", corrupt); isValid {
			t.Errorf("the payload is valid with a flipped bit in byte %d", index)
		}
		if _, isValid := decodePayload("physics", payload[:index]); isValid {
			t.Errorf("the payload is valid when truncated to %d bytes", index)
		}
	}
}
