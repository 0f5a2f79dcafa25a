package floor

import (
	"bytes"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestInheritanceTakesEffectOnceInAnyOrder(t *testing.T) {
	s, image := newTestShard(t), newImage(1, ChunkSize+5)
	writes := newSlideWrites(0, image)
	newDrawEvent := func(index class.EventIndex) Event {
		operation := class.BoardOperation{Kind: class.BoardDraw, StrokeID: uint64(index), Points: make([]class.Point, 2)}
		return Event{class.Event{Index: index, Kind: class.EventBoard, Board: operation}}
	}
	first, second := []Event{newDrawEvent(1), newDrawEvent(2)}, []Event{newDrawEvent(3)}
	grant := Event{class.Event{Index: 4, Kind: class.EventGrant, Slot: 1, User: "u1"}}
	for index, step := range []struct {
		Inheritance
		isRefused bool
	}{
		{Inheritance{Events: second}, true}, {Inheritance{Slide: &writes[1]}, false}, {Inheritance{Slide: &writes[0]}, false},
		{Inheritance{Events: first}, false}, {Inheritance{Slide: &writes[1]}, false}, {Inheritance{Slide: &writes[0]}, false},
		{Inheritance{Events: first}, false}, {Inheritance{Events: second}, false}, {Inheritance{Events: first}, false},
		{Inheritance{Events: []Event{grant}}, true}, {Inheritance{}, true},
	} {
		step.Class = testRoute.ID
		if result := s.applyBatch(30, Batch{Inheritance: &step.Inheritance})[0]; (result.Answer != nil) != step.isRefused {
			t.Fatalf("step %d has the result %+v, expected a refusal: %t", index, result, step.isRefused)
		}
	}
	final := s.classes[testRoute.ID].final
	if ids := s.listStrokeIDs(); !slices.Equal(ids, []uint64{1, 2, 3}) || final.Index != 3 || final.Stamp != timeline.ClassOrigin {
		t.Errorf("the strokes are %v, and the final event is %d at %d", ids, final.Index, final.Stamp)
	}
	if !bytes.Equal(s.readFile(1), image) {
		t.Error("the stored image differs")
	}
}
