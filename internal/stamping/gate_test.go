package stamping

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestWatermarkCountsOnceItsGrantIsApplied(t *testing.T) {
	var gate Gate
	expectLimit := func(description string, confirmed timeline.ClassTime) {
		t.Helper()
		if limit, expected := gate.GetSpeakerLimit(1), confirmed.Add(class.WatermarkLifetime); limit != expected {
			t.Errorf("%s: the limit is %d, expected %d", description, limit, expected)
		}
	}
	gate.ApplyEvent(&class.Event{Index: 1, Kind: class.EventEpoch, Stamp: 10})
	gate.AddWatermark(wire.Watermark{Epoch: 1, Time: 30, Grants: wire.Grants{1: 2}})
	gate.AddWatermark(wire.Watermark{Epoch: 1, Time: 20, Grants: wire.Grants{1: 2}})
	gate.AddWatermark(wire.Watermark{Epoch: 1, Time: 40, Grants: wire.Grants{2: 1}})
	expectLimit("before any grant", 10)
	gate.ApplyEvent(&class.Event{Index: 2, Kind: class.EventGrant, Slot: 1, Stamp: 15})
	expectLimit("a grant that the watermarks name no longer", 30)
	gate.AddWatermark(wire.Watermark{Epoch: 1, Time: 60, Grants: wire.Grants{1: 4}})
	expectLimit("a client that lacks the release when the slot's next grant starts", 10)
	gate.ApplyEvent(&class.Event{Index: 4, Kind: class.EventGrant, Slot: 1, Stamp: 50})
	expectLimit("the slot's next grant", 60)
	gate.ApplyEvent(&class.Event{Index: 5, Kind: class.EventEpoch, Stamp: 55})
	gate.AddWatermark(wire.Watermark{Epoch: 1, Time: 70, Grants: wire.Grants{1: 4}})
	expectLimit("a later epoch", 55)
	gate.ApplyEvent(&class.Event{Index: 6, Kind: class.EventGrant, Slot: 1, Stamp: 80})
	expectLimit("a grant whose watermarks were lost", 80)
}
