package board

import "zuhra.academy/classroom/internal/class"

// ShownPages records which pages of a board have been current since the class started, so that a download for students can
// omit the others.
type ShownPages struct {
	// FirstEvents holds, by page index, the first event at which the page was current with its present slide, or 0.
	FirstEvents []class.EventIndex `cbor:"1,keyasint,omitempty"`
}

// Contains reports whether students have been shown the page as it is in the state with stateIndex. That state must be read before
// the ShownPages. A page whose slide changes between the two reads then counts as not shown.
func (s ShownPages) Contains(pageIndex uint16, stateIndex class.EventIndex) bool {
	return int(pageIndex) < len(s.FirstEvents) && s.FirstEvents[pageIndex] != 0 && s.FirstEvents[pageIndex] <= stateIndex
}

// IsKnown is false for a class that started before disk format 8, because a recorded start always shows a page.
func (s ShownPages) IsKnown(hasStarted bool) bool { return !hasStarted || len(s.FirstEvents) > 0 }

// RecordEvent takes each new event, and the state that includes it.
func (s *ShownPages) RecordEvent(event *class.Event, state *class.State) {
	if !state.Lifecycle.HasStarted {
		return
	}
	// An import can put a slide on a page that was shown earlier. Students have not seen that slide.
	if operation := &event.Board; event.Kind == class.EventBoard && operation.Kind == class.BoardSetSlide &&
		operation.Slide.ID != 0 && int(operation.Page) < len(s.FirstEvents) {
		s.FirstEvents[operation.Page] = 0
	}
	current := int(state.Board.CurrentPage)
	s.FirstEvents = append(s.FirstEvents, make([]class.EventIndex, max(current+1-len(s.FirstEvents), 0))...)
	if s.FirstEvents[current] == 0 {
		s.FirstEvents[current] = event.Index
	}
}
