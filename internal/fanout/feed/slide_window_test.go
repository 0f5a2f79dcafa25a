package feed

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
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

func TestAttestedStartShowsOnlySlidesFromItsIndexAndEpoch(t *testing.T) {
	const firstSession, secondSession = 7, 8
	makeBoardEvent := func(kind class.BoardOperationKind, page uint16) class.Event {
		slide := class.Slide{ID: class.SlideID(page + 1), Width: 16, Height: 9}
		return class.Event{Kind: class.EventBoard, Board: class.BoardOperation{Kind: kind, Page: page, Slide: slide}}
	}
	events := []class.Event{
		{Kind: class.EventSchedule}, {Kind: class.EventEpoch, User: "teacher", Holder: firstSession},
		makeBoardEvent(class.BoardSetSlide, 0), makeBoardEvent(class.BoardSetSlide, 1), makeBoardEvent(class.BoardSetSlide, 2),
		makeBoardEvent(class.BoardShowPage, 1), {Kind: class.EventHandsLowered},
		{Kind: class.EventEpoch, User: "teacher", Holder: secondSession}, makeBoardEvent(class.BoardShowPage, 2),
	}
	for name, test := range map[string]struct {
		start    wire.Start
		expected []class.SlideID
	}{
		"replaced session":     {wire.Start{Kind: wire.StartUnconditional, Session: firstSession, Index: 7}, []class.SlideID{2}},
		"current session":      {wire.Start{Kind: wire.StartUnconditional, Session: secondSession, Index: 7}, []class.SlideID{2, 3}},
		"missing event":        {wire.Start{Kind: wire.StartUnconditional, Session: secondSession, Index: 10}, nil},
		"teacher has no state": {wire.Start{Kind: wire.StartUnconditional, Session: secondSession}, nil},
		"after a board change": {wire.Start{Kind: wire.StartAfterBoardChange, Session: secondSession, Index: 7}, nil},
	} {
		// The attestation arrives before the event at arrivalPosition.
		for arrivalPosition := range events {
			var clock timeline.Clock
			buffer := NewBuffer(&clock)
			buffer.events.first, buffer.Attestations = 1, &wire.Attestations{}
			buffer.events.state.Lifecycle.NeedsStart = true
			for position, event := range events {
				if position == arrivalPosition {
					buffer.Attestations[wire.AttestationStart] = wire.NewStartAttestation(test.start)
					buffer.UpdateStart()
				}
				event.Index = class.EventIndex(position + 1)
				buffer.AddEvent(0, &event)
				if event.Index == test.start.Index && position >= arrivalPosition && test.expected != nil && len(buffer.slides.shown) == 0 {
					t.Errorf("%s, arrival at %d: no slide is shown after event %d", name, arrivalPosition, event.Index)
				}
			}
			if actual := buffer.slides.shown; !slices.Equal(actual, test.expected) {
				t.Errorf("%s, arrival at %d: the shown slides are %v, expected %v", name, arrivalPosition, actual, test.expected)
			}
		}
	}
}
