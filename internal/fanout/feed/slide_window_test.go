package feed

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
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
