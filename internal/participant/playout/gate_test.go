package playout

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestTeachersVideoWaitsForEveryVisiblePageOfASnapshot(t *testing.T) {
	state := class.State{Index: 2, Stamp: 1, Epoch: class.Epoch{Index: 1}}
	state.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, StrokeID: 1, Width: 2, Points: make([]class.Point, 1)})
	state.Prompts.Settings.Announcement = "Page 12"
	snapshot := class.AppendStateHeader(nil, &state)
	for _, pages := range [][]uint16{{0, class.PromptsPage}, {class.PromptsPage, 0}} {
		header, err := class.DecodeStateHeader(snapshot)
		if err != nil {
			t.Fatal(err)
		}
		player, now := NewPlayer(&checker{t: t}, self), timeline.Instant(classStart)
		player.HandleSnapshot(now, &header, snapshot)
		player.gate.applyEvents(now, classStart)
		frame := &wire.Frame{Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Capture: classStart, EventIndex: state.Index}
		for _, page := range pages {
			if decision := player.gate.admitFrame(now, frame); decision != admissionHide {
				t.Errorf("admission = %d before page %d of %v, expected admissionHide", decision, page, pages)
			}
			player.HandlePage(now, &class.PageImage{Page: page, Index: state.Index})
		}
		if decision := player.gate.admitFrame(now, frame); decision != admissionPlay {
			t.Errorf("admission = %d after the pages %v, expected admissionPlay", decision, pages)
		}
	}
}
