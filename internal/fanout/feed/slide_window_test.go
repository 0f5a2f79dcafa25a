package feed

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

func TestSlideWindowFollowsTheOrderOfPages(t *testing.T) {
	var operations []class.BoardOperation
	for page := range uint16(6) {
		slide := class.Slide{ID: class.SlideID(page + 1), Width: 16, Height: 9}
		operations = append(operations, class.BoardOperation{Kind: class.BoardSetSlide, Page: page, Slide: slide})
	}
	operations = append(operations,
		class.BoardOperation{Kind: class.BoardShowPage, Page: 6, IsInsertion: true},
		class.BoardOperation{Kind: class.BoardDeletePage, Page: 1}, class.BoardOperation{Kind: class.BoardDeletePage, Page: 2})
	for appliedCount := range len(operations) + 1 {
		var buffer Buffer
		for index, operation := range operations {
			event := &class.Event{Index: class.EventIndex(index + 1), Kind: class.EventBoard, Board: operation}
			if !changesSlideWindow(event) {
				t.Fatalf("operation %+v does not update the window", operation)
			}
			if index < appliedCount {
				buffer.events.state.Apply(event)
			} else {
				buffer.events.unapplied.Push(event)
			}
		}
		buffer.updateSlideWindow()
		if actual, expected := buffer.slides.window[:personWindowLength], []class.SlideID{0, 4, 5, 1}; !slices.Equal(actual, expected) {
			t.Errorf("with %d applied events, the window is %v, expected %v", appliedCount, actual, expected)
		}
	}
}

func TestAttestedStartShowsNoSlideThatTheTeacherHasReplaced(t *testing.T) {
	newUpload := func(index class.EventIndex, id class.SlideID) *class.Event {
		operation := class.BoardOperation{Kind: class.BoardSetSlide, Page: 1, Slide: class.Slide{ID: id, Width: 16, Height: 9}}
		return &class.Event{Index: index, Stamp: 1, Kind: class.EventBoard, Board: operation}
	}
	start := wire.Start{HasStarted: true, Index: 4, Page: class.FirstPage{IsNamed: true, Index: 1}}
	buffer := Buffer{Attestations: &wire.Attestations{wire.AttestationStart: wire.NewStartAttestation(start)}}
	buffer.events.state.Apply(&class.Event{Index: 1, Kind: class.EventSchedule})
	buffer.events.state.Apply(newUpload(2, 7))
	buffer.events.unapplied.Push(newUpload(3, 8))
	if buffer.FollowAttestedStart(); len(buffer.slides.shown) > 0 {
		t.Errorf("slides %v are shown before the start's event index", buffer.slides.shown)
	}
	buffer.events.unapplied.Push(&class.Event{Index: 4, Kind: class.EventHandsLowered})
	if buffer.updateSlideWindow(); !slices.Equal(buffer.slides.shown, []class.SlideID{8}) {
		t.Errorf("slides %v are shown, expected only 8", buffer.slides.shown)
	}
}
