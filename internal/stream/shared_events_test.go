package stream

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestEventIsSharedOnlyForEqualBytes(t *testing.T) {
	var shared SharedEvents
	decode := func(event class.Event) *class.Event {
		decoded, err := shared.decodeEvent(uint64(event.Index), class.AppendEvent(nil, &event))
		if err != nil {
			t.Fatal(err)
		}
		return decoded
	}
	event := class.Event{Kind: class.EventEnd, Index: 7, Stamp: 100}
	first := decode(event)
	if decode(event) != first {
		t.Error("equal bytes were decoded again")
	}
	event.Stamp++
	if decode(event).Stamp != event.Stamp || first.Stamp == event.Stamp {
		t.Error("two versions of one event were confused")
	}
}
